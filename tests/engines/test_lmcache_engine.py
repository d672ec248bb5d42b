"""kvkeep's connector to LMCache while weights and adapters change, clients hang up and vLLM discards hits.

The engine runs in this process, so each test puts its event between two steps of its choice.
"""

import contextlib
import itertools
import os
from unittest import mock

import pytest
from harness import PATIENT, tokens, vllm_environment, wait_for
from lmcache_harness import QUIET, connector_to, count, serving

os.environ |= QUIET | vllm_environment(threads=1)

import vllm_models as models
from vllm import LLM, SamplingParams
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.logging_utils.dump_input import prepare_object_to_dump
from vllm.lora.request import LoRARequest
from vllm.v1.request import RequestStatus

SEEDS = itertools.count(1)
CHUNK = 256


class Engine:
    def __init__(self, folder, transfer, metrics, model=models.llama, block_size=128, step_tokens=200):
        self.folder, self.metrics = folder, metrics
        self.llm = LLM(
            str(model(folder / "model")),
            **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 2048},
            **{"kv_cache_memory_bytes": 64 << 20, "async_scheduling": False, "enable_lora": True},
            # Steps end within a block.
            **{"block_size": block_size, "max_num_batched_tokens": step_tokens, "max_num_seqs": 4},
            scheduling_policy="priority",
            # Otherwise vLLM imports LMCache, and so numba, which its search for CPU kernels trips over.
            disable_hybrid_kv_cache_manager=False,
            kv_transfer_config=transfer,
        )
        self.core = self.llm.llm_engine.engine_core.engine_core
        self.scheduler = self.core.scheduler
        self.worker = self.core.model_executor.driver_worker.worker
        self.pool = self.scheduler.kv_cache_manager.block_pool
        self.ended = {}

    def add(self, prompt, salt=None, lora=None, priority=0, max_tokens=4, **sampling):
        sampling = SamplingParams(max_tokens=max_tokens, temperature=0, logprobs=0, ignore_eos=True, **sampling)
        prompt = {"prompt_token_ids": prompt} | ({"cache_salt": salt} if salt else {})
        self.llm.llm_engine.add_request(
            name := str(next(SEEDS)), prompt, sampling, lora_request=lora, priority=priority
        )
        return name

    def step_until(self, condition):
        def step():
            self.ended |= {output.request_id: output for output in self.llm.llm_engine.step() if output.finished}
            return condition()

        wait_for(lambda: any(step() for _ in range(5)), "the engine")

    def finish(self, name=None):
        """The answer's log-probability and cached tokens."""
        self.step_until(lambda: not self.scheduler.has_requests())
        return name and (self.ended[name].outputs[0].cumulative_logprob, self.ended[name].num_cached_tokens)

    def ask(self, prompt, **how):
        return self.finish(self.add(prompt, **how))

    def assert_loads(self, prompt, chunks, **how):
        """With vLLM's own cache empty, the prompt loads so many chunks, and is answered as if it were computed."""
        assert self.llm.reset_prefix_cache()
        score, cached = self.ask(prompt, **how)
        assert score == self.computed(prompt, **how)
        assert cached == chunks * CHUNK

    def computed(self, prompt, **how):
        return pytest.approx(self.ask(prompt, salt=str(next(SEEDS)), **how)[0], abs=1e-3)

    def cached_prompt(self, length=600):
        self.ask(prompt := tokens(next(SEEDS), length))
        self.assert_loads(prompt, length // CHUNK)
        assert self.llm.reset_prefix_cache()
        return prompt

    def park(self, prompt):
        name = self.add(prompt)
        (request,) = self.scheduler.requests.values()
        self.step_until(lambda: request.status == RequestStatus.WAITING_FOR_REMOTE_KVS)
        return name

    @contextlib.contextmanager
    def queueing(self):
        """The KV cache is full, so requests wait, and their lookups end."""
        blocks = self.pool.get_new_blocks(self.pool.get_num_free_blocks())
        try:
            yield
            lookups, steps = self.scheduler.connector.scheduler_adapter._lookups, itertools.count()
            self.step_until(lambda: next(steps) > 3 and None not in (one.get_result() for one in lookups.values()))
        finally:
            self.pool.free_blocks(blocks)

    def reload(self, seed):
        path = models.llama(self.folder / f"weights-{seed}", seed)
        self.llm.collective_rpc("reload_weights", kwargs={"weights_path": str(path)})

    def adapter(self, seed, like=None):
        """Writes an adapter's files, over those of `like` or else under a new name."""
        number = like.lora_int_id if like else next(SEEDS)
        (folder := self.folder / f"adapter-{number}").mkdir(exist_ok=True)
        for file in models.adapter(self.folder / "staged", seed).iterdir():
            file.rename(folder / file.name)
        return LoRARequest(str(number), number, str(folder))

    def load(self, lora):
        assert self.llm.llm_engine.add_lora(
            LoRARequest(lora.lora_name, lora.lora_int_id, lora.lora_path, load_inplace=True)
        )
        return lora


@pytest.fixture(scope="module")
def engine(cluster):
    # LMCache keeps chunks in its own memory too, so a hit need not wait for kvkeep's save.
    with serving(cluster.folder, {"masters": cluster.masters, **PATIENT}, "default") as (port, metrics):
        engine = Engine(cluster.folder, connector_to(port, model_id="chat@1"), metrics)
        yield engine
        assert count(metrics, "saved_objects")
        engine.llm.llm_engine.engine_core.shutdown()


@pytest.fixture(autouse=True)
def empty_cache(engine):
    engine.finish()
    assert engine.llm.reset_prefix_cache()


def test_transfer_params_that_are_no_object_store_nothing_and_end_no_engine(engine):
    engine.ask(prompt := tokens(next(SEEDS), 600), extra_args={"kv_transfer_params": 0})
    for chunks in 0, 2:
        engine.assert_loads(prompt, chunks)


def test_a_producer_stores_and_never_loads(engine):
    with mock.patch.object(engine.scheduler.connector._vllm_config.kv_transfer_config, "kv_role", "kv_producer"):
        engine.ask(prompt := tokens(next(SEEDS), 600))
        engine.assert_loads(prompt, 0)
    engine.assert_loads(prompt, 2)


def test_nothing_is_stored_on_top_of_blocks_that_were_emptied_beside_a_running_request(engine):
    prompt = tokens(next(SEEDS), 600)
    engine.ask(prompt[:300])
    engine.add([5])
    engine.step_until(lambda: engine.scheduler.running)
    for layer in engine.worker.model_runner.kv_caches:
        layer.zero_()
    engine.ask(prompt)
    for chunks in 1, 2:
        engine.assert_loads(prompt, chunks)


@pytest.mark.parametrize(
    ("params", "chunks"),
    [
        ({"max_offload_tokens": 0}, 0),
        ({"lmcache.skip_save": True}, 0),
        ({"kvkeep.ttl": 60}, 0),
        ({"lmcache.max_offload_tokens": CHUNK}, 1),
    ],
)
def test_a_request_stores_no_more_than_it_allows(engine, params, chunks):
    engine.ask(prompt := tokens(next(SEEDS), 600), extra_args={"kv_transfer_params": params})
    engine.assert_loads(prompt, chunks)
    engine.assert_loads(prompt, 2)


def test_what_vllm_logs_of_a_failed_step_has_no_salt_or_tokens(engine, monkeypatch):
    schedule, shown, prompt = engine.scheduler.schedule, [], tokens(next(SEEDS), 600)

    def dumping(*arguments, **options):
        plan = (step := schedule(*arguments, **options)).kv_connector_metadata
        text = prepare_object_to_dump(step)
        shown.extend(secret in text for it in plan.requests for secret in (it.cache_salt, repr(it.op.token_bytes)))
        return step

    monkeypatch.setattr(engine.scheduler, "schedule", dumping)
    engine.ask(prompt, salt="alice")
    assert set(shown) == {False}


def test_a_hit_that_vllm_discards_does_not_count_as_computed(engine):
    prompt = engine.cached_prompt(300) + tokens(next(SEEDS), 1300)
    with engine.queueing():
        name = engine.add(prompt, prompt_logprobs=0)
    engine.finish(name)
    engine.assert_loads(prompt, 6)


def test_a_request_that_is_preempted_within_its_own_step_saves_only_what_it_computed(engine, monkeypatch):
    """vLLM has named the blocks of the first one's step, and then finds no room for the urgent one."""
    monkeypatch.setattr(engine.scheduler.scheduler_config, "long_prefill_token_threshold", 128)
    engine.add(prompt := tokens(next(SEEDS), 1900), priority=1)
    (first,) = engine.scheduler.requests.values()
    engine.step_until(lambda: first.num_computed_tokens)
    # It wants every token, so it waits for no lookup.
    engine.add(tokens(next(SEEDS), 50), skip_reading_prefix_cache=True)
    engine.step_until(lambda: len(engine.scheduler.running) == 2)
    assert first.num_computed_tokens < 1700
    allocate = engine.scheduler.kv_cache_manager.allocate_slots

    def full_for_the_urgent_one(request, *arguments, **options):
        return allocate(request, *arguments, **options) if request is first or first.num_preemptions else None

    monkeypatch.setattr(engine.scheduler.kv_cache_manager, "allocate_slots", full_for_the_urgent_one)
    engine.finish()
    assert first.num_preemptions == 1
    monkeypatch.undo()
    engine.assert_loads(prompt, 7)


def test_an_adapter_is_what_the_worker_read_and_not_what_its_files_hold(engine):
    prompt, lora = tokens(next(SEEDS), 600), engine.load(engine.adapter(seed=0))
    engine.adapter(seed=1, like=lora)
    engine.ask(prompt, lora=lora)
    engine.assert_loads(prompt, 0, lora=engine.load(lora))
    engine.assert_loads(prompt, 2, lora=engine.adapter(seed=0))


def test_an_adapter_that_is_replaced_during_a_prefill(engine):
    prompt, lora = tokens(next(SEEDS), 1100), engine.load(engine.adapter(seed=0))
    engine.add(prompt, lora=lora)
    (request,) = engine.scheduler.requests.values()
    engine.step_until(lambda: request.num_computed_tokens >= CHUNK)
    engine.load(engine.adapter(seed=1, like=lora))
    engine.finish()
    engine.assert_loads(prompt, 1, lora=engine.adapter(seed=0))


def test_an_adapter_whose_files_change_between_the_lookup_and_the_step(engine, monkeypatch):
    prompt, lora, execute = tokens(next(SEEDS), 600), engine.adapter(seed=0), engine.worker.execute_model

    def replacing_first(step):
        if step.total_num_scheduled_tokens:
            engine.adapter(seed=1, like=lora)
            monkeypatch.undo()
        return execute(step)

    monkeypatch.setattr(engine.worker, "execute_model", replacing_first)
    engine.ask(prompt, lora=lora)
    engine.assert_loads(prompt, 0, lora=engine.adapter(seed=0))
    engine.assert_loads(prompt, 2, lora=engine.adapter(seed=0))


def test_a_request_that_queues_through_an_update_loads_nothing_old(engine):
    prompt = engine.cached_prompt()
    with engine.queueing():
        name = engine.add(prompt)
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    engine.reload(next(SEEDS))
    assert engine.finish(name) == (engine.computed(prompt), 0)
    engine.assert_loads(prompt, 2)


def test_state_on_top_of_vllms_stale_cache_is_not_saved(engine):
    prompt = tokens(next(SEEDS), 600)
    engine.ask(prompt[:200])
    engine.reload(next(SEEDS))
    assert engine.ask(prompt)[1] == 128
    engine.assert_loads(prompt, 0)
    engine.assert_loads(prompt, 2)


@pytest.mark.parametrize("is_running", [False, True])
def test_state_on_top_of_blocks_that_a_workers_own_sleep_emptied_is_not_saved(engine, is_running):
    prompt = tokens(next(SEEDS), 600)
    engine.add(prompt if is_running else prompt[:200])
    (request,) = engine.scheduler.requests.values()
    engine.step_until(lambda: request.num_computed_tokens if is_running else request.is_finished())
    engine.worker.sleep()
    for layer in engine.core.vllm_config.compilation_config.static_forward_context.values():
        layer.kv_cache.zero_()
    engine.worker.wake_up()
    engine.finish()
    assert engine.ask(prompt)[1] >= 128
    engine.assert_loads(prompt, 0)
    engine.assert_loads(prompt, 2)


@pytest.mark.parametrize("is_reported_late", [False, True])
def test_a_client_hangs_up_during_a_load(engine, monkeypatch, is_reported_late):
    prompt, adapter = engine.cached_prompt(), get_kv_transfer_group().worker_adapter
    loads, submit = {}, adapter.submit_retrieve_request

    def holding_back(*arguments, **options):
        submit(*arguments, **options)
        loads.update(adapter.retrieve_futures)
        adapter.retrieve_futures.clear()

    with monkeypatch.context() as patch:
        patch.setattr(adapter, "submit_retrieve_request", holding_back)
        engine.llm.llm_engine.abort_request([engine.park(prompt)])
    if is_reported_late:
        engine.core.step()
    assert engine.pool.get_usage() > 0
    adapter.retrieve_futures.update(loads)
    engine.finish()
    assert engine.pool.get_usage() == 0
    engine.assert_loads(prompt, 2)


def test_an_update_while_a_request_is_parked_for_its_load(engine):
    name = engine.park(prompt := engine.cached_prompt())
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    engine.reload(next(SEEDS))
    assert engine.finish(name)[0] == engine.computed(prompt)
    engine.assert_loads(prompt, 2)


def test_a_request_that_a_reset_sent_back_needs_no_room_for_its_first_try(engine):
    prompt = engine.cached_prompt(1500)
    expected = engine.computed(prompt)
    assert engine.llm.reset_prefix_cache()
    name = engine.park(prompt)
    (request,) = engine.scheduler.requests.values()
    spare = engine.pool.get_num_free_blocks() - engine.scheduler._request_remaining_blocks(request)
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    others = engine.pool.get_new_blocks(spare)
    try:
        assert engine.finish(name)[0] == expected
    finally:
        engine.pool.free_blocks(others)
    engine.assert_loads(prompt, 5)


def test_a_request_whose_load_by_another_connector_has_failed_is_computed(engine):
    """LMCache had no hit when vLLM first admitted it, and has one now."""
    prompt = engine.cached_prompt()
    expected = engine.computed(prompt)
    name = engine.add(prompt)
    (request,) = engine.scheduler.requests.values()
    # Until its lookup is under way, the request may still get a new record.
    with mock.patch.object(engine.scheduler.connector.scheduler_adapter, "check_lookup_result", return_value=None):
        engine.step_until(lambda: engine.scheduler.connector.scheduler_adapter._lookups)
    no_blocks = engine.scheduler.kv_cache_manager.empty_kv_cache_blocks
    engine.scheduler.connector.update_state_after_alloc(request, no_blocks, 0)
    assert engine.finish(name) == (expected, 0)
    engine.assert_loads(prompt, 2)


def test_state_that_a_nan_has_spread_through_is_not_stored(engine):
    assert engine.llm.reset_prefix_cache()
    layers = engine.core.vllm_config.compilation_config.static_forward_context.values()
    engine.add(prompt := tokens(next(SEEDS), 600))
    engine.step_until(lambda: engine.scheduler.running)
    [[block, *_]] = engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)
    for layer in layers:
        layer.kv_cache.data[block] = float("nan")
    engine.finish()
    for layer in layers:
        layer.kv_cache.data.nan_to_num_()
    engine.assert_loads(prompt, 0)
    engine.assert_loads(prompt, 2)
