"""How much of a request is loaded and saved: what it allows, and what pays. The model has sliding windows."""

import contextlib
import itertools
import os
from unittest import mock

import pytest
from harness import PARTS, PATIENT, Cluster, connector, tokens, vllm_environment, wait_for

os.environ |= vllm_environment(threads=1)

import vllm_models as models
from vllm import LLM, SamplingParams
from vllm.logging_utils.dump_input import prepare_object_to_dump
from vllm.v1.engine import EngineCoreOutputs

from kvkeep import Origin
from kvkeep.adapter.costs import Costs
from kvkeep.adapter.store import Store

SEEDS = itertools.count()
CHUNK = 128


class Engine:
    def __init__(self, model, options, **more):
        self.llm = LLM(
            str(model),
            **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 1100}
            | {"kv_cache_memory_bytes": 64 << 20, "block_size": 32, "async_scheduling": False}
            | {"kv_transfer_config": connector({"model_id": "chat@1", "max_request_keep": 600} | options)}
            | more,
        )
        self.scheduler = self.llm.llm_engine.engine_core.engine_core.scheduler
        # If only its core were shut down, the garbage collector would do so again, and end the next engine's groups.
        self.close = self.llm.llm_engine.engine_core.shutdown
        self.ended = {}

    def add(self, prompt, max_tokens=2, salt=None, logprobs=0, **params):
        how = {"temperature": 0, "ignore_eos": True, "extra_args": {"kv_transfer_params": params}}
        sampling = SamplingParams(max_tokens=max_tokens, logprobs=logprobs, **how)
        request = {"prompt_token_ids": prompt} | ({"cache_salt": salt} if salt else {})
        self.llm.llm_engine.add_request(name := str(next(SEEDS)), request, sampling)
        return name

    def step_until(self, condition, steps=5):
        def step():
            self.ended |= {output.request_id: output for output in self.llm.llm_engine.step() if output.finished}
            return condition()

        wait_for(lambda: any(step() for _ in range(steps)), "the engine")

    def finish(self, name):
        """The answer's log-probability, and the chunks that were loaded for it."""
        self.step_until(lambda: not self.scheduler.has_requests())
        assert self.llm.reset_prefix_cache()
        output = self.ended[name]
        return pytest.approx(output.outputs[0].cumulative_logprob, abs=1e-3), output.num_cached_tokens / CHUNK

    def ask(self, prompt, **how):
        return self.finish(self.add(prompt, **how))


def prompt_of(chunks):
    return tokens(next(SEEDS), chunks * CHUNK + 8)


def clear(engine, blocks):
    """torch counts no write that a kernel makes."""
    for layer in engine.scheduler.vllm_config.compilation_config.static_forward_context.values():
        layer.kv_cache.data[blocks] = 0


def assert_saves_outlast_a_cleared_null_block(engine):
    """The write is that of FlashInfer's prefill for gated delta-net layers."""
    engine.add(head := prompt_of(1))
    engine.step_until(lambda: not engine.scheduler.has_requests())
    engine.add([5], max_tokens=8)
    engine.step_until(lambda: engine.scheduler.running)
    clear(engine, blocks=0)
    score, _ = engine.ask(longer := head + prompt_of(2))
    assert engine.ask(longer) == (score.expected, 3)


@pytest.mark.parametrize("spare", [0, 1])
def test_the_canary_takes_no_block_that_the_longest_request_needs(tmp_path, options, spare):
    """This comes first, as a process has one connector at a time. vLLM keeps one block, and the request fills 35."""
    engine = Engine(models.llama(tmp_path / "model"), options, num_gpu_blocks_override=36 + spare)
    try:
        for _ in range(2):
            assert_saves_outlast_a_cleared_null_block(engine)
            assert engine.scheduler.kv_cache_manager.block_pool.get_num_free_blocks() == 34 + spare
            score, _ = engine.ask(prompt := tokens(next(SEEDS), 1098))
            again, loaded = engine.ask(prompt)
            assert (again, loaded > 0) == (score.expected, True)

        # The null block is cleared while the longest request runs. The next one begins as it does, and is saved.
        engine.add(longest := tokens(next(SEEDS), 1086), max_tokens=12)
        engine.step_until(lambda: any(request.num_tokens > 1089 for request in engine.scheduler.running), steps=1)
        clear(engine, blocks=0)
        score, _ = engine.ask(branch := longest[: CHUNK + 8] + prompt_of(2))
        assert engine.ask(branch) == (score.expected, 3)

        # A real loss is seen, though the mark moves before any save has looked at it.
        score, _ = engine.ask(longest := tokens(next(SEEDS), 1098), max_offload_tokens=0)
        engine.add(longest[:500], max_tokens=8, max_offload_tokens=0)
        engine.step_until(lambda: engine.scheduler.running, steps=1)
        clear(engine, blocks=slice(None))
        assert engine.ask(longest)[0] != score.expected
        assert engine.ask(longest) == (score.expected, 0)
    finally:
        engine.close()


@pytest.mark.parametrize("is_written", [True, False])
def test_a_program_that_can_write_to_the_kv_cache_caches_only_under_a_name(tmp_path, options, cluster, is_written):
    """By giving a name, it vouches that it does not write there."""
    before, options = cluster.objects(), options | {"model_id": None} if is_written else options
    small_steps = {"max_num_batched_tokens": 24, "max_num_seqs": 4}
    with contextlib.closing(Engine(models.llama(tmp_path / "model"), options, **small_steps)) as engine:
        score, _ = engine.ask(prompt := prompt_of(3), salt="computed")
        name = engine.add(prompt)
        engine.step_until(lambda: engine.scheduler.running, steps=1)
        [blocks] = engine.scheduler.kv_cache_manager.get_block_ids(engine.scheduler.running[0].request_id)
        if is_written:
            clear(engine, blocks[0])
        assert (engine.finish(name)[0] != score.expected) == is_written
        assert engine.ask(prompt) == (score.expected, 0 if is_written else 3)
        assert (cluster.objects() <= before) == is_written


@pytest.mark.parametrize("is_async", [False, True])
def test_a_turn_that_begins_in_blocks_that_the_last_one_filled_as_it_ended(tmp_path, options, is_async):
    """The pool is small, so each block is used many times."""
    small = {"max_num_batched_tokens": 64, "max_num_seqs": 4, "num_gpu_blocks_override": 37}
    with contextlib.closing(
        Engine(models.llama(tmp_path / "m"), options, **small, async_scheduling=is_async)
    ) as engine:
        for length in range(126, 131):
            name = engine.add(head := tokens(next(SEEDS), 100), max_tokens=length - 100)
            engine.step_until(lambda: not engine.scheduler.has_requests())
            score, _ = engine.ask(talk := head + list(engine.ended[name].outputs[0].token_ids) + prompt_of(2))
            assert engine.ask(talk) == (score.expected, 3)


@pytest.mark.parametrize(
    "place",
    [
        *("worker.Inspector", "inspector.Numbers", "scheduler.Tracker", "scheduler.KeepAnswers"),
        "tracker.release_stale_reservations",
    ],
)
def test_a_bug_in_the_connector_costs_only_the_cache(tmp_path, options, internal_errors, caplog, place):
    """The last is met in the first step, and the others at the start."""
    with (
        mock.patch(f"kvkeep.vllm.{place}", side_effect=KeyError("a bug")),
        contextlib.closing(Engine(models.llama(tmp_path / "model"), options)) as engine,
    ):
        score, _ = engine.ask(prompt := prompt_of(2))
        assert engine.ask(prompt) == (score.expected, 0)
    assert "RUNNING WITHOUT THE CACHE" in caplog.text and "a bug" in internal_errors[0]
    internal_errors.clear()


def ask_together(engine, prompts):
    """Each one's log-probability, and the objects that were loaded for all."""
    with mock.patch.object(Store, "load", autospec=True, side_effect=Store.load) as load:
        names = [engine.add(prompt) for prompt in prompts]
        return [engine.finish(name)[0] for name in names], sum(len(call.args[1]) for call in load.call_args_list)


@pytest.mark.parametrize(("model", "for_both"), [("llama", (2 + 4 + 4) / 6), ("gemma3", 2)])
def test_requests_that_share_a_prefix_load_it_once(tmp_path, options, model, for_both):
    """Two prompts branch after two chunks. Gemma's can't share those, as neither loads its windows for that point."""
    with contextlib.closing(Engine(getattr(models, model)(tmp_path / "model"), options)) as engine:
        head = tokens(next(SEEDS), 2 * CHUNK)
        prompts = [head + prompt_of(4) for _ in range(2)]
        scores = [engine.ask(prompt)[0].expected for prompt in prompts]
        _, alone = ask_together(engine, prompts[:1])
        assert ask_together(engine, prompts[:1] * 8) == (scores[:1] * 8, alone)
        answers, loaded = ask_together(engine, prompts * 4)
        assert (answers, loaded / alone) == (scores * 4, for_both)

        # Those that have waited for a load in vain don't then wait for each other's.
        names, parked = [engine.add(prompts[0]) for _ in range(4)], engine.scheduler.connector._scheduler._room
        engine.scheduler.scheduler_config.long_prefill_token_threshold = 32
        with mock.patch.object(Store, "load", return_value=0):
            engine.step_until(lambda: len(parked) >= 3 or not engine.scheduler.has_requests(), steps=1)
        assert len(parked) >= 3
        assert [engine.finish(name)[0] for name in names] == scores[:1] * 4


def test_a_request_gets_no_keep_unless_the_server_allows_it(tmp_path, options, cluster):
    with contextlib.closing(Engine(models.llama(tmp_path / "model"), options | {"max_request_keep": None})) as engine:
        score, _ = engine.finish(name := engine.add(prompt := prompt_of(2), **{"kvkeep.keep": 1}))
        assert engine.ended[name].kv_transfer_params["kvkeep.kept_tokens"] == cluster.kept_bytes(options["tenant"]) == 0
        assert engine.ask(prompt) == (score.expected, 2)


def test_all_groups_of_a_conversation_lie_in_one_rack_and_the_servers_keep_covers_them(tmp_path):
    with Cluster(tmp_path, nodes=4, disk_size="128MiB", racks=4) as cluster, cluster.without_extra_copies():
        engine = Engine(models.gemma3(tmp_path / "model"), {"masters": cluster.masters, "keep": 600, **PATIENT})
        seen, racks = set(), []
        try:
            for _ in range(6):
                engine.ask(first := prompt_of(2))
                assert engine.ask(first + prompt_of(2))[1] == 2
                extents = [it for it in cluster.extents() if it["length"] > 10**5 and it["object"] not in seen]
                seen |= {extent["object"] for extent in extents}
                racks.append({extent["namespace"] for extent in extents})
            wait_for(lambda: cluster.kept_bytes() > 6 * 12 * 200_000, "the keeps")
        finally:
            engine.close()
    assert (list(map(len, racks)), len(set.union(*racks)) > 1) == ([1] * 6, True)


@pytest.fixture(scope="module")
def far(cluster):
    """Prompts that another machine has saved, with their answers."""
    engine = Engine(models.gemma3(cluster.folder / "model"), {"masters": cluster.masters, **PATIENT})
    saved = [(prompt, engine.ask(prompt)[0].expected) for prompt in map(prompt_of, [8] * 2)]
    engine.close()
    return saved


@pytest.fixture(scope="module")
def engine(cluster, far):
    local = {"local_cache": str(cluster.folder / "local"), "local_cache_size": "256MiB"}
    engine = Engine(cluster.folder / "model", {"masters": cluster.masters, **PATIENT, **local})
    yield engine
    engine.close()


@pytest.mark.parametrize(
    ("params", "chunks"),
    [
        ({"max_offload_tokens": 0}, 0),
        ({"max_offload_tokens": 2 * CHUNK - 1}, 1),
        ({"max_offload_tokens": "0"}, 0),
        ({"lmcache.skip_save": True}, 0),
        ({"lmcache.max_offload_tokens": 2 * CHUNK}, 2),
    ],
)
def test_a_request_stores_no_more_than_it_allows(engine, cluster, monkeypatch, params, chunks):
    prompt, before, markers = prompt_of(3), cluster.objects(), []
    monkeypatch.setattr(Store, "mark", lambda *arguments: markers.append(arguments))
    engine.ask(prompt, max_tokens=1, **params)
    assert markers == []
    # The model has three groups.
    assert len(cluster.objects() - before) == PARTS * 3 * chunks
    score, loaded = engine.ask(prompt)
    assert loaded == chunks
    assert engine.ask(prompt, **params) == (score.expected, 3)


def test_a_request_loads_no_more_than_it_allows(engine, far):
    prompt, score = far.pop()
    for params, chunks in ({"max_load_tokens": 0}, 0), ({"lmcache.skip_load": True}, 0), ({"max_load_tokens": 700}, 5):
        assert engine.ask(prompt, **params) == (score, chunks)
    assert engine.ask(prompt) == (score, 8)


def test_a_request_learns_how_much_of_it_is_kept(engine, cluster):
    def kept(prompt, **params):
        name = engine.add(prompt, max_tokens=1, **{name.replace("own_", "kvkeep."): it for name, it in params.items()})
        _, loaded = engine.finish(name)
        return engine.ended[name].kv_transfer_params["kvkeep.kept_tokens"] / CHUNK, loaded

    assert kept(prompt := prompt_of(3), own_keep="a day") == (0, 0)
    assert kept(prompt, own_keep=601) == (0, 3)
    assert not cluster.kept_bytes()
    assert kept(prompt, own_keep=600) == (3, 3)
    # Three chunks of full attention, and two of each window. Each has 256 KiB, and barely compresses.
    assert cluster.kept_bytes() > (3 + 2 * 2) * 200_000
    assert kept(prompt_of(3), own_keep=600) == (3, 0)
    assert kept(prompt_of(3), own_keep=600, max_offload_tokens=2 * CHUNK) == (2, 0)
    assert kept(brief := prompt_of(3), own_keep=600, own_ttl=300) == (0, 0)
    assert engine.ask(brief)[1] == 3


def test_a_request_that_waits_for_its_keep_moves_nobodys_log_probabilities(engine):
    prompts = [prompt_of(1) for _ in range(4)]

    def answers(**keep):
        names = [
            engine.add(prompts[0], 4, logprobs=5, **keep),
            engine.add(prompts[1], 8, logprobs=None, **keep),
            engine.add(prompts[2], 16, logprobs=2),
            engine.add(prompts[3], 20, logprobs=1, **keep),
        ]
        engine.finish(names[0])
        outputs = [engine.ended[name].outputs[0] for name in names]
        steps = [step for output in outputs for step in output.logprobs or ()]
        return {(at, token): it.logprob for at, step in enumerate(steps) for token, it in step.items()}

    expected = answers(max_offload_tokens=0)
    assert len(expected) == 4 * 5 + 16 * 2 + 20
    assert answers(**{"kvkeep.keep": 600}) == pytest.approx(expected, abs=1e-3)


def test_no_output_is_held_back_from_a_batch_that_has_an_unknown_field(engine, monkeypatch):
    class Newer(EngineCoreOutputs):
        packed_token_ids: list[int] | None = None

    monkeypatch.setattr("kvkeep.vllm.keeps.EngineCoreOutputs", Newer)
    engine.finish(name := engine.add(prompt := prompt_of(1), **{"kvkeep.keep": 600}))
    assert engine.ended[name].kv_transfer_params is None
    assert engine.ask(prompt)[1] == 1


def test_a_preempted_request_keeps_its_prompt_and_not_its_answer(engine):
    name = engine.add(tokens(next(SEEDS), 3 * CHUNK - 1), max_tokens=6, **{"kvkeep.keep": 600})
    engine.step_until(lambda: any(request.num_tokens > 3 * CHUNK + 1 for request in engine.scheduler.running), steps=1)
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    engine.finish(name)
    assert engine.ended[name].kv_transfer_params["kvkeep.kept_tokens"] == 2 * CHUNK


def test_a_request_sets_its_own_time_to_live(engine, cluster, monkeypatch):
    before, saved, save = cluster.objects(), [], Store.save

    def noting(*arguments):
        saved.append(count := save(*arguments))
        return count

    monkeypatch.setattr(Store, "save", noting)
    engine.ask(prompt_of(3), **{"kvkeep.ttl": -1})
    engine.ask(prompt_of(1), **{"kvkeep.ttl": 1e-12})
    engine.ask(prompt_of(3), **{"kvkeep.ttl": 1})
    score, _ = engine.ask(lasting := prompt_of(1), **{"kvkeep.ttl": 1e300})
    wait_for(lambda: sum(saved) >= PARTS * (3 * 3 + 3), "the brief objects to be saved too")
    wait_for(lambda: len(cluster.objects() - before) == PARTS * 3, "the brief objects to expire")
    assert engine.ask(lasting) == (score.expected, 1)


def test_every_key_covers_the_salt(engine, monkeypatch):
    """With `encrypt`, an object's key is its secret. So forgetting a salt erases all that was saved under it."""
    prompt, keys, save = prompt_of(3), [], Store.save

    def noting(store, chain, buffers, *rest):
        keys.extend(chain[-len(buffers) :])
        return save(store, chain, buffers, *rest)

    monkeypatch.setattr(Store, "save", noting)
    assert [engine.ask(prompt, salt=salt)[1] for salt in (None, "alice", "bob", "alice")] == [0, 0, 0, 3]
    assert len(set(keys)) == len(keys) == PARTS * 3 * 3 * 3


def test_what_vllm_logs_of_a_failed_step_opens_no_object(engine, monkeypatch):
    schedule, shown = engine.scheduler.schedule, []

    def dumping(*arguments, **options):
        plan = (step := schedule(*arguments, **options)).kv_connector_metadata
        text, moves = prepare_object_to_dump(step) + repr(step), [*plan.loads.values(), *plan.saves.values()]
        shown.extend(repr(key) in text for it in moves for t in it.transfers for key in (*t.names, *t.options.beside))
        return step

    monkeypatch.setattr(engine.scheduler, "schedule", dumping)
    prompt = prompt_of(2)
    assert [engine.ask(prompt, salt="alice")[1] for _ in range(2)] == [0, 2]
    assert set(shown) == {False}


@contextlib.contextmanager
def slow_link(engine, seconds_a_mb, seconds_a_chunk=1):
    """As the adapter has measured it. The local cache takes no time."""
    costs = engine.scheduler.connector._scheduler._store.costs
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(costs, "_settings", type(costs._settings).parse({"masters": "127.0.0.1:1", "lookup_timeout": 10}))
        patch.setattr(costs._seconds_per_token, "get", lambda: seconds_a_chunk / CHUNK)
        patch.setattr(
            Costs, "load_seconds", lambda _, origin, size: (origin is Origin.NODE) * size / 1e6 * seconds_a_mb
        )
        # It would bring the rest into the local cache.
        patch.setattr(Store, "_sample", lambda *arguments: None)
        yield


def test_a_local_head_is_loaded_and_its_slow_tail_is_computed(engine, far):
    prompt, score = far.pop()
    assert engine.ask(prompt[: 5 * CHUNK + 8])[1] == 5
    with slow_link(engine, seconds_a_mb=100):
        assert engine.ask(prompt) == (score, 5)
    assert engine.ask(prompt) == (score, 8)
