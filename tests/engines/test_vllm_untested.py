"""vLLM, in this process, as a release that kvkeep does not know. A router's hints are tested on the same engines."""

import contextlib
import os
import re
import sys

import pytest
from harness import PARTS, connector, tokens, vllm_environment, wait_for

os.environ |= vllm_environment(threads=1)

import vllm
import vllm_models as models
from vllm import LLM, SamplingParams
from vllm.v1.kv_hints import KvHintAction, KvHintsEnvelope

from kvkeep import Origin
from kvkeep.adapter.costs import Costs

vllm.__version__ = "0.99.0"
PROMPT, OTHER = tokens(0, 700), tokens(1, 700)
GREEDY = SamplingParams(max_tokens=4, temperature=0, ignore_eos=True)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return str(models.gemma3(tmp_path_factory.mktemp("model")))


@contextlib.contextmanager
def running(model, options):
    llm = LLM(
        model,
        **{"skip_tokenizer_init": True, "dtype": "float32", "enforce_eager": True, "max_model_len": 1024},
        **{"kv_cache_memory_bytes": 64 << 20, "block_size": 32, "disable_log_stats": False},
        kv_transfer_config=connector({"model_id": "chat@1"} | options),
    )
    try:
        yield llm
    finally:
        llm.llm_engine.engine_core.shutdown()


def ask(llm, prompt, *actions, salt=None):
    """The answer, and how many tokens were loaded for it. Its saves have ended on return."""
    engine, hints = llm.llm_engine, KvHintsEnvelope("0.1", "message", list(actions))
    assert llm.reset_prefix_cache()
    engine.add_request(
        "request", {"prompt_token_ids": prompt} | ({"cache_salt": salt} if salt else {}), GREEDY, kv_hints=hints
    )
    outputs = []
    while engine.engine_core.engine_core.scheduler.has_requests():
        outputs += engine.step()
    return outputs[-1].outputs[0].token_ids, outputs[-1].num_cached_tokens


def prefetch(version="1", **payload):
    return KvHintAction("action", "kvkeep.prefetch", version, payload)


def reasons(llm):
    return [it.labels["reason"] for it in llm.get_metrics() if it.name == "vllm:kvkeep_state" and it.value]


def count(llm, name):
    return sum(metric.value for metric in llm.get_metrics() if metric.name == f"vllm:kvkeep_{name}")


def test_it_runs_without_the_cache_and_says_so(model, cluster, options, caplog):
    with running(model, options | {"try_release": "0.98.0"}) as llm:
        answer, _ = ask(llm, PROMPT)
        assert (len(answer), ask(llm, PROMPT)) == (4, (answer, 0))
        assert reasons(llm) == ["untested_release"]
    assert re.search("WITHOUT THE CACHE. kvkeep is tested with vLLM 0.31.0, .*, and this is 0.99.0", caplog.text)
    assert not cluster.objects()
    assert "kvkeep.vllm.connector" not in sys.modules


def test_it_can_be_tried_and_follows_a_routers_hints(model, options, tmp_path, caplog, monkeypatch):
    options |= {"try_release": "0.99.0"}
    with running(model, options) as elsewhere:
        expected = [ask(elsewhere, prompt, salt="user")[0] for prompt in (PROMPT, OTHER)]
        assert reasons(elsewhere) == ["none"]
    assert "TRYING AN UNTESTED RELEASE" in caplog.text

    origins, loaded = set(), Costs.loaded
    monkeypatch.setattr(
        Costs, "loaded", lambda costs, sizes, seconds: origins.update(sizes) or loaded(costs, sizes, seconds)
    )
    with running(model, options | {"local_cache": str(tmp_path / "local"), "local_cache_size": "64MiB"}) as llm:
        malformed = [prefetch(token_ids="text"), prefetch(token_ids=[-1]), prefetch("2"), prefetch(token_ids=[])]
        ask(llm, [5], *malformed, prefetch(token_ids=PROMPT[:640], cache_salt="user"))
        assert caplog.text.count("skipping a kvkeep.prefetch hint") == 3
        # Five chunks of full attention, and the last two of each sliding window.
        wait_for(lambda: ask(llm, [5]) and count(llm, "prefetched_objects") == PARTS * (5 + 2 * 2), "the prefetch")
        assert ask(llm, PROMPT, salt="user") == (expected[0], 640)
        assert origins == {Origin.LOCAL}

        assert ask(llm, OTHER, prefetch(), salt="user") == (expected[1], 640)
        wait_for(lambda: ask(llm, [5]) and count(llm, "prefetched_objects") == PARTS * 18, "the request's own prefetch")
