"""Several of kvkeep's connectors in one `MultiConnector`. They watch one KV cache, and each must hear of its loss."""

import itertools
import os
import threading
from concurrent.futures import wait

import pytest
from harness import PATIENT, connector, tokens, vllm_environment, wait_for

os.environ |= vllm_environment(threads=1)

import vllm_models as models
from vllm import LLM, SamplingParams

from kvkeep.adapter.pages import HostMover

SEEDS = itertools.count()
CHUNK = 128


class Engine:
    """The last two connectors differ only in their `model_id`."""

    def __init__(self, cluster):
        options = {"masters": cluster.masters, **PATIENT}
        differences = {"tenant": "first", "model_id": "a"}, {"model_id": "a"}, {"model_id": "b"}
        children = [connector(options | more) for more in differences]
        transfer = {"kv_connector": "MultiConnector", "kv_role": "kv_both"}
        self.llm = LLM(
            str(models.llama(cluster.folder / "model")),
            **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 1024},
            **{"kv_cache_memory_bytes": 64 << 20, "async_scheduling": False},
            kv_transfer_config=transfer | {"kv_connector_extra_config": {"connectors": children}},
        )
        self.core = self.llm.llm_engine.engine_core.engine_core
        self.step = self.llm.llm_engine.step

    def add(self, prompt, max_tokens=3, **more):
        sampling = SamplingParams(max_tokens=max_tokens, temperature=0, logprobs=0, ignore_eos=True)
        self.llm.llm_engine.add_request(name := str(next(SEEDS)), {"prompt_token_ids": prompt, **more}, sampling)
        return name

    def ask(self, prompt, settle=True, **more):
        """The answer's log-probability and cached tokens."""
        name, ended = self.add(prompt, **more), {}
        while name not in ended or (settle and self.core.scheduler.has_requests()):
            ended |= {output.request_id: output for output in self.step() if output.finished}
        return ended[name].outputs[0].cumulative_logprob, ended[name].num_cached_tokens

    def zero_cache(self, *arguments):
        for layer in self.core.vllm_config.compilation_config.static_forward_context.values():
            layer.kv_cache.untyped_storage().fill_(0)


@pytest.fixture(scope="module")
def engine(cluster):
    engine = Engine(cluster)
    yield engine
    engine.core.shutdown()


def test_no_sibling_saves_on_top_of_blocks_that_were_emptied(engine, cluster):
    """The first to look plants a new canary, which the others must not take for the old one."""
    longer = tokens(next(SEEDS), 2 * CHUNK + 8)
    score, _ = engine.ask(longer, cache_salt="computed")
    assert engine.llm.reset_prefix_cache()
    engine.ask(longer[: CHUNK + 8])
    before = cluster.objects()
    engine.add([5], max_tokens=100)
    wait_for(engine.step, "the first token")
    engine.zero_cache()
    # Each connector looks at the workers after this, though it leaves the cache alone.
    engine.llm.collective_rpc("get_supported_tasks")
    assert engine.ask(longer)[1] == CHUNK
    assert cluster.objects() == before
    for cached in CHUNK, 2 * CHUNK:
        assert engine.llm.reset_prefix_cache()
        assert engine.ask(longer) == (pytest.approx(score, abs=1e-3), cached)


def test_a_call_waits_for_the_saves_of_siblings_with_one_tenant(engine, monkeypatch):
    may_read, save, waits = threading.Event(), HostMover.save, []
    monkeypatch.setattr(HostMover, "save", lambda *arguments: may_read.wait() and save(*arguments))
    monkeypatch.setattr(
        "kvkeep.vllm.worker.wait", lambda futures: (waits.extend(futures), may_read.set(), wait(futures))
    )
    try:
        engine.ask(tokens(next(SEEDS), CHUNK + 8), settle=False)
        engine.llm.collective_rpc(lambda worker: None)
    finally:
        may_read.set()
    assert len(set(waits)) == 3
    engine.ask([5])
