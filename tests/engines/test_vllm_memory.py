"""vLLM takes its KV cache back while saves are waiting. Whatever is saved must be the request's own state.

The engine runs in this process, as in a trainer, so nothing steps it between calls. The model is a Mamba hybrid on
the V2 runner, which zeroes each block that it hands out before it tells the connector of the step.
"""

import contextlib
import importlib.util
import itertools
import os
import sys
import threading
from concurrent.futures import wait
from pathlib import Path
from unittest import mock

import pytest
from harness import PATIENT, connector, tokens, vllm_environment, wait_for

os.environ |= vllm_environment(threads=1) | {"VLLM_USE_V2_MODEL_RUNNER": "1"}
if not importlib.util.find_spec("triton"):
    # That runner needs Triton's interpreter, which is installed beside SGLang.
    sys.path += map(str, Path(sys.base_prefix).parent.glob("sglang-1.0.2/lib/*/site-packages"))
    # The CPU build takes only a Triton that has a compiler for CPUs.
    with mock.patch.dict(importlib.import_module("triton.backends").backends, cpu=mock.Mock()):
        importlib.import_module("vllm.triton_utils")

import vllm_models as models
from vllm import LLM, SamplingParams
from vllm.device_allocator.cumem import CuMemAllocator

from kvkeep.adapter.pages import HostMover
from kvkeep.adapter.store import Store

SEEDS = itertools.count()
BLOCKS = 33
#: All but the null block and the canary's.
USABLE = BLOCKS - 2


class Engine:
    def __init__(self, cluster):
        self.llm = LLM(
            str(models.qwen3_next(cluster.folder / "model")),
            **{"skip_tokenizer_init": True, "dtype": "bfloat16", "enforce_eager": True, "max_model_len": 1024},
            **{"kv_cache_memory_bytes": 256 << 20, "num_gpu_blocks_override": BLOCKS, "async_scheduling": False},
            worker_extension_cls="vllm_kernels.Extension",
            kv_transfer_config=connector({"masters": cluster.masters, **PATIENT, "timeout": 600, "model_id": "m"}),
        )
        self.core = self.llm.llm_engine.engine_core.engine_core
        self.step = self.llm.llm_engine.step
        self.worker = self.core.model_executor.driver_worker.worker
        self.pool = self.core.scheduler.kv_cache_manager.block_pool
        self.block = self.core.vllm_config.cache_config.block_size

    def new_prompts(self, count):
        return [tokens(next(SEEDS), self.block + 8) for _ in range(count)]

    def add(self, prompt, max_tokens=3, salt=None, **more):
        sampling = SamplingParams(max_tokens=max_tokens, temperature=0, logprobs=0, ignore_eos=True)
        prompt = {"prompt_token_ids": prompt} | ({"cache_salt": salt} if salt else {})
        self.llm.llm_engine.add_request(name := str(next(SEEDS)), prompt, sampling, **more)
        return name

    def ask(self, prompts, **how):
        """Each answer's log-probability and cached tokens. It returns with the last token, as `generate` does."""
        names, ended = [self.add(prompt, **how) for prompt in prompts], {}
        while not ended.keys() >= set(names):
            ended |= {output.request_id: output for output in self.step() if output.finished}
        return [(ended[name].outputs[0].cumulative_logprob, ended[name].num_cached_tokens) for name in names]

    def settle(self):
        while self.core.scheduler.has_requests():
            self.step()

    @contextlib.contextmanager
    def taking(self, count):
        """Fills the KV cache, as other requests would, with the blocks that have been free for longest."""
        blocks = self.pool.get_new_blocks(count)
        try:
            yield
        finally:
            self.pool.free_blocks(blocks)

    def tensors(self):
        layers = self.core.vllm_config.compilation_config.static_forward_context.values()
        for cache in (layer.kv_cache for layer in layers if hasattr(layer, "kv_cache")):
            yield from cache if isinstance(cache, (list, tuple)) else [cache]

    def zero_cache(self, *arguments, **options):
        """What a GPU's memory looks like once it has been unmapped and mapped again."""
        for tensor in self.tensors():
            tensor.untyped_storage().fill_(0)


@pytest.fixture(scope="module")
def engine(cluster):
    engine = Engine(cluster)
    yield engine
    engine.core.shutdown()


@pytest.fixture(scope="module")
def answers(engine):
    """Prompts, and their answers from vLLM's own cache."""
    prompts = engine.new_prompts(2)
    engine.ask(prompts)
    expected = engine.ask(prompts)
    assert [cached for _, cached in expected] == [engine.block] * 2
    engine.settle()
    return prompts, expected


@pytest.fixture
def backlog(engine, answers, request, monkeypatch):
    """The prompts' saves, under a new salt, read nothing until the engine waits for them or this event is set.

    Afterwards each prompt must hit, and answer rightly.
    """
    prompts, expected = answers
    may_read, save = threading.Event(), HostMover.save
    monkeypatch.setattr(HostMover, "save", lambda *arguments: may_read.wait() and save(*arguments))
    monkeypatch.setattr("kvkeep.vllm.worker.wait", lambda futures: futures and (may_read.set() or wait(futures)))
    request.addfinalizer(may_read.set)
    assert engine.llm.reset_prefix_cache()
    engine.ask(prompts, salt=request.node.name, max_tokens=1)
    assert engine.pool.get_num_free_blocks() < USABLE
    yield may_read
    may_read.set()
    engine.settle()
    assert engine.llm.reset_prefix_cache()
    loaded = engine.ask(prompts, salt=request.node.name)
    assert [cached for _, cached in loaded] == [engine.block] * 2
    assert [score for score, _ in loaded] == pytest.approx([score for score, _ in expected], abs=1e-3)


def test_sleep(engine, backlog, monkeypatch):
    monkeypatch.setattr(engine.worker, "sleep", engine.zero_cache)
    engine.llm.sleep()
    engine.llm.wake_up()


def test_a_program_puts_the_worker_to_sleep_itself(engine, backlog):
    engine.worker.sleep()
    engine.zero_cache()
    engine.worker.wake_up()


def test_a_program_has_the_worker_discard_its_cache(engine, backlog):
    with pytest.raises(RuntimeError, match="not supported on CPU"):
        engine.worker.discard(("kv_cache",))
    engine.zero_cache()


def test_nothing_is_saved_on_top_of_blocks_that_a_direct_sleep_emptied(engine):
    """Nobody has told vLLM's own prefix cache, which goes on serving them."""
    (head,) = engine.new_prompts(1)
    longer = head + tokens(next(SEEDS), engine.block)
    assert engine.llm.reset_prefix_cache()
    engine.ask([head], max_tokens=1)
    engine.settle()
    engine.worker.sleep()
    engine.zero_cache()
    engine.worker.wake_up()
    assert engine.ask([longer], max_tokens=1)[0][1] == engine.block
    engine.settle()

    # Only the head was saved. After the reset, the rest is saved too.
    for cached in engine.block, 2 * engine.block:
        assert engine.llm.reset_prefix_cache()
        assert engine.ask([longer], max_tokens=1)[0][1] == cached
        engine.settle()


def test_nothing_is_saved_on_top_of_blocks_that_a_program_emptied_with_no_call(engine):
    (head,) = engine.new_prompts(1)
    longer = head + tokens(next(SEEDS), engine.block)
    longest = longer + tokens(next(SEEDS), engine.block)
    assert engine.llm.reset_prefix_cache()
    for prompt in head, longer:
        engine.ask([prompt], max_tokens=1)
        engine.settle()
    engine.zero_cache()
    assert engine.ask([longest], max_tokens=1)[0][1] == 2 * engine.block
    engine.settle()
    assert engine.llm.reset_prefix_cache()
    assert engine.ask([longest], max_tokens=1)[0][1] == 2 * engine.block
    engine.settle()


def test_nothing_is_saved_on_top_of_blocks_that_were_emptied_beside_a_running_request(engine):
    (head,) = engine.new_prompts(1)
    longer = head + tokens(next(SEEDS), engine.block)
    assert engine.llm.reset_prefix_cache()
    engine.ask([head], max_tokens=1)
    engine.settle()
    engine.add([5], max_tokens=8)
    wait_for(engine.step, "the first token")
    engine.zero_cache()
    assert engine.ask([longer], max_tokens=1)[0][1] == engine.block
    engine.settle()
    for cached in engine.block, 2 * engine.block:
        assert engine.llm.reset_prefix_cache()
        assert engine.ask([longer], max_tokens=1)[0][1] == cached
        engine.settle()


def test_a_kernel_that_clears_the_null_block_stops_no_save(engine):
    """FlashInfer's prefill for gated delta-net layers does, whenever a long step continues from a state."""
    (head,) = engine.new_prompts(1)
    longer = head + tokens(next(SEEDS), engine.block)
    assert engine.llm.reset_prefix_cache()
    engine.ask([head], max_tokens=1)
    engine.settle()
    engine.add([5], max_tokens=8)
    wait_for(engine.step, "the first token")
    for tensor in engine.tensors():
        # torch counts no write that a kernel makes.
        tensor.data[0] = 0
    engine.ask([longer], max_tokens=1)
    engine.settle()
    (expected,) = engine.ask([longer])
    assert engine.llm.reset_prefix_cache()
    assert engine.ask([longer]) == [(pytest.approx(expected[0], abs=1e-3), 2 * engine.block)]
    engine.settle()


@pytest.mark.parametrize(("step", "is_saved"), [((HostMover, "save"), False), ((Store, "save"), True)])
def test_a_program_empties_the_cache_under_a_save(engine, answers, monkeypatch, step, is_saved):
    """Before the save has taken its copy, or after."""
    (prompt, _), ((score, _), _) = answers
    arrivals, may_go_on, save = [], threading.Event(), getattr(*step)
    monkeypatch.setattr(*step, lambda *arguments: arrivals.append(1) or (may_go_on.wait() and save(*arguments)))
    assert engine.llm.reset_prefix_cache()
    try:
        engine.ask([prompt], salt=(salt := f"emptied {is_saved}"), max_tokens=1)
        wait_for(lambda: len(arrivals) == len(engine.core.scheduler.kv_cache_config.kv_cache_groups), "the saves")
        engine.zero_cache()
    finally:
        may_go_on.set()
    engine.settle()
    for cached in is_saved * engine.block, engine.block:
        assert engine.llm.reset_prefix_cache()
        assert engine.ask([prompt], salt=salt) == [(pytest.approx(score, abs=1e-3 if cached else 0.1), cached)]
        engine.settle()


def test_a_call_that_nobody_has_heard_of(engine, backlog):
    engine.llm.collective_rpc(engine.zero_cache)


@pytest.mark.parametrize("is_forced", [False, True])
def test_a_reset_beside_a_running_request(engine, backlog, is_forced):
    """Its next token needs a new block, and can get only one that the saves have let go of."""
    engine.add(tokens(next(SEEDS), engine.block), max_tokens=4)
    wait_for(engine.step, "the first token")
    others = engine.pool.get_num_free_blocks()
    assert engine.llm.reset_prefix_cache(reset_running_requests=is_forced) == is_forced
    # A reset that must fail does not keep the running request waiting.
    was_waited_for = backlog.is_set()
    with engine.taking(others):
        for _ in range(3):
            engine.step()
    assert was_waited_for == is_forced


@pytest.mark.parametrize("load", ["under way", "ended", "aborted"])
def test_a_reset_while_requests_are_parked_for_loads(engine, answers, monkeypatch, load):
    prompts, expected = answers
    may_write, read = threading.Event(), Store.load
    monkeypatch.setattr(Store, "load", lambda *arguments: may_write.wait() and read(*arguments))
    monkeypatch.setattr("kvkeep.vllm.worker.wait", lambda futures: may_write.set() or wait(futures))
    scheduler, ended = engine.core.scheduler, {}
    assert engine.llm.reset_prefix_cache()
    name = engine.add(prompts[0])
    try:
        wait_for(lambda: engine.step() or engine.pool.get_num_free_blocks() < USABLE, "the load to start")
        if load == "ended":
            may_write.set()
            wait_for(lambda: engine.step() or scheduler.finished_recving_kv_req_ids, "the load to end")
        elif load == "aborted":
            engine.llm.llm_engine.abort_request([name])
        assert engine.llm.reset_prefix_cache(reset_running_requests=True)
        assert may_write.is_set()
        engine.zero_cache()
    finally:
        may_write.set()
        while scheduler.has_requests():
            ended |= {output.request_id: output for output in engine.step() if output.finished}
    assert engine.pool.get_num_free_blocks() == USABLE
    if load != "aborted":
        assert ended[name].outputs[0].cumulative_logprob == pytest.approx(expected[0][0], abs=1e-3)


def test_a_request_that_a_reset_sent_back_needs_no_room_for_its_first_try(engine, answers):
    (prompt, _), ((score, _), _) = answers
    assert engine.llm.reset_prefix_cache()
    name, ended = engine.add(prompt), {}
    wait_for(lambda: engine.step() or engine.pool.get_num_free_blocks() < USABLE, "the load to start")
    (request,) = engine.core.scheduler.requests.values()
    spare = engine.pool.get_num_free_blocks() - engine.core.scheduler._request_remaining_blocks(request)
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    with engine.taking(spare):
        wait_for(lambda: ended.update({o.request_id: o for o in engine.step() if o.finished}) or ended, "the answer")
    engine.settle()
    assert ended[name].num_cached_tokens == engine.block
    assert ended[name].outputs[0].cumulative_logprob == pytest.approx(score, abs=1e-3)


def test_a_cast_of_ropes_table_changes_no_key(engine, answers):
    """gpt-oss starts with it in 32 bits, and its first step casts it."""
    prompts, _ = answers
    (rope,) = {module for module in engine.worker.get_model().modules() if hasattr(module, "cos_sin_cache")}
    rope.cos_sin_cache = rope.cos_sin_cache.float()
    assert engine.llm.reset_prefix_cache()
    assert [cached for _, cached in engine.ask(prompts)] == [engine.block] * 2
    engine.settle()


def test_a_program_puts_the_allocator_to_sleep_itself(engine, backlog):
    # Only a GPU has a real one. All that matters here is what precedes the call.
    with contextlib.suppress(Exception):
        CuMemAllocator.sleep(None)
    engine.zero_cache()


def test_saves_cause_no_preemption(engine, backlog):
    engine.add(tokens(next(SEEDS), engine.block - 2), max_tokens=6)
    wait_for(engine.step, "the first token")
    (request,) = engine.core.scheduler.running
    with engine.taking(engine.pool.get_num_free_blocks()):
        for _ in range(10):
            engine.step()
        # It needs another block, and only the saves have any to give.
        assert (request.is_finished(), request.num_preemptions) == (False, 0)
        backlog.set()
        engine.settle()
    assert (request.num_output_tokens, request.num_preemptions) == (6, 0)
