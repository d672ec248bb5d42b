"""Asynchronous scheduling, the default on a GPU: vLLM plans each step before it has the last one's output."""

import itertools
import os
import threading
from concurrent.futures import wait
from unittest import mock

import pytest
import torch
from harness import PATIENT, connector, tokens, vllm_environment, wait_for

os.environ |= vllm_environment(threads=1)

import vllm_models as models
from vllm import LLM, SamplingParams
from vllm.platforms.cpu import CpuPlatform

from kvkeep.adapter.pages import HostMover

SEEDS = itertools.count()
CHUNK = 128


class Engine:
    def __init__(self, folder, transfer):
        def configure(config, as_on_a_cpu=CpuPlatform.check_and_update_config):
            as_on_a_cpu(config)
            config.scheduler_config.async_scheduling = True

        with mock.patch.object(CpuPlatform, "check_and_update_config", staticmethod(configure)):
            self.llm = LLM(
                str(models.llama(folder / "model")),
                **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 640},
                **{"kv_cache_memory_bytes": 64 << 20, "num_gpu_blocks_override": 24, "block_size": 32},
                **{"max_num_batched_tokens": 128, "max_num_seqs": 4},
                kv_transfer_config=transfer,
            )
        self.core = self.llm.llm_engine.engine_core.engine_core
        self.scheduler = self.core.scheduler
        self.ended = {}

    def add(self, prompt, max_tokens=3, salt=None, **sampling):
        sampling = SamplingParams(max_tokens=max_tokens, temperature=0, logprobs=0, ignore_eos=True, **sampling)
        prompt = {"prompt_token_ids": prompt} | ({"cache_salt": salt} if salt else {})
        self.llm.llm_engine.add_request(name := str(next(SEEDS)), prompt, sampling)
        return name

    def step(self):
        self.ended |= {output.request_id: output for output in self.llm.llm_engine.step() if output.finished}

    def step_until(self, condition):
        wait_for(lambda: any(self.step() or condition() for _ in range(100)), "the engine")

    def finish(self, name):
        self.step_until(lambda: not (self.scheduler.has_requests() or self.core.batch_queue))
        return self.ended[name]

    def ask(self, prompt, **how):
        return self.finish(self.add(prompt, **how))

    def assert_right(self, answer):
        (got,) = answer.outputs
        (expected,) = self.ask(answer.prompt_token_ids, max_tokens=len(got.token_ids), salt=answer.request_id).outputs
        assert got.token_ids == expected.token_ids
        assert got.cumulative_logprob == pytest.approx(expected.cumulative_logprob, abs=1e-3)


def test_a_forced_reset_of_an_engine_that_runs_without_the_cache(tmp_path):
    """This comes first, as a process has one connector at a time."""
    names = {"kv_connector": "Uncached", "kv_connector_module_path": "kvkeep.vllm.uncached", "kv_role": "kv_both"}
    engine = Engine(tmp_path, names)
    try:
        name = engine.add(tokens(next(SEEDS), 4 * CHUNK))
        engine.step_until(lambda: engine.core.batch_queue)
        assert engine.llm.reset_prefix_cache(reset_running_requests=True)
        engine.assert_right(engine.finish(name))
    finally:
        engine.core.shutdown()


@pytest.fixture(scope="module")
def engine(cluster):
    engine = Engine(cluster.folder, connector({"masters": cluster.masters, "model_id": "chat@1", **PATIENT}))
    yield engine
    engine.core.shutdown()


@pytest.mark.parametrize("outputs", [4, 5, 6])
def test_a_chunk_that_ends_in_the_output_is_saved_once_it_is_computed(engine, outputs):
    """The chunk's last token is the fourth of the output. The step that computes it is planned before it is known."""
    first = engine.ask(prompt := tokens(next(SEEDS), 2 * CHUNK - 4), max_tokens=outputs)
    assert engine.llm.reset_prefix_cache()
    answer = engine.ask([*prompt, *first.outputs[0].token_ids, 5])
    engine.assert_right(answer)
    assert answer.num_cached_tokens == (2 * CHUNK if outputs == 6 else CHUNK)


@pytest.mark.parametrize("ends", ["in the reset", "in the step before"])
def test_a_failed_load_whose_blocks_a_reset_gave_away_rewinds_no_other_request(engine, monkeypatch, caplog, ends):
    engine.ask(prompt := tokens(next(SEEDS), 4 * CHUNK + 8))
    assert engine.llm.reset_prefix_cache()
    may_fail = threading.Event()
    monkeypatch.setattr(HostMover, "load", lambda *arguments: may_fail.wait() and 0)
    monkeypatch.setattr("kvkeep.vllm.worker.wait", lambda futures: may_fail.set() or wait(futures))
    try:
        loader = engine.add(prompt)
        engine.step_until(lambda: engine.scheduler.kv_cache_manager.usage)
        running = engine.add(tokens(next(SEEDS), 40), max_tokens=20)
        engine.step_until(lambda: any(request.num_output_tokens for request in engine.scheduler.running))
        if ends == "in the step before":
            engine.llm.collective_rpc(lambda worker: None)
            engine.step()
        assert engine.llm.reset_prefix_cache(reset_running_requests=True)
    finally:
        may_fail.set()
    monkeypatch.undo()
    # It wants every token, so it waits for no inspection, and gets the load's blocks at once.
    heir = engine.add(tokens(next(SEEDS), 100), max_tokens=20, prompt_logprobs=0)
    for name in heir, running, loader:
        engine.assert_right(engine.finish(name))
    assert len(engine.ended[heir].prompt_logprobs) == 100
    assert "kvkeep: recomputing" in caplog.text


def test_a_load_that_fails_after_a_reset_is_still_recomputed(engine, monkeypatch):
    engine.ask(prompt := tokens(next(SEEDS), 4 * CHUNK + 8))
    assert engine.llm.reset_prefix_cache()
    loader = engine.add(prompt)
    engine.step_until(lambda: engine.scheduler.kv_cache_manager.usage)
    assert engine.llm.reset_prefix_cache(reset_running_requests=True)

    def spoil(mover, keys, pages, blocks, *rest):
        for layer in engine.core.model_executor.driver_worker.worker.model_runner.kv_caches:
            layer[[block for run in blocks for block in run]] = 0
        spoilt.append(blocks)
        return 0

    spoilt = []
    monkeypatch.setattr(HostMover, "load", torch.inference_mode(spoil))
    engine.assert_right(engine.finish(loader))
    assert spoilt
