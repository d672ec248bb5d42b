"""A bug in the connector costs only the cache, and leaves none of its siblings in a `MultiConnector` waiting."""

import contextlib
import itertools
from unittest import mock

import pytest
from harness import connector
from test_vllm_requests import Engine, models, prompt_of

from kvkeep.vllm.scheduler import Scheduler
from kvkeep.vllm.worker import Worker


@pytest.mark.parametrize(
    ("owner", "method", "loaded"), [(Scheduler, "__init__", 2), (Scheduler, "bind", 2), (Worker, "register", 0)]
)
def test_a_bug_in_one_of_two_siblings_with_one_tenant(tmp_path, options, internal_errors, owner, method, loaded):
    def broken(*args, **kwargs):
        if next(calls) == 1:
            raise KeyError("a bug")
        sound(*args, **kwargs)

    calls, sound = itertools.count(), getattr(owner, method)
    children = {"connectors": [connector(options | {"model_id": name}) for name in "ab"]}
    both = {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": children}
    with (
        mock.patch.object(owner, method, broken),
        contextlib.closing(Engine(models.llama(tmp_path / "model"), options, kv_transfer_config=both)) as engine,
    ):
        assert "a bug" in internal_errors.pop()
        score, _ = engine.ask(prompt := prompt_of(2))
        assert engine.ask(prompt) == (score.expected, loaded)


@pytest.mark.parametrize("place", ["prefill_clock.PrefillClock.step", "worker.object_keys"])
def test_a_bug_in_a_running_server(tmp_path, options, internal_errors, place):
    with contextlib.closing(Engine(models.llama(tmp_path / "model"), options)) as engine:
        score, _ = engine.ask(prompt := prompt_of(2))
        with mock.patch(f"kvkeep.vllm.{place}", side_effect=KeyError("a bug")):
            assert engine.ask(prompt)[0] == score.expected
            assert engine.ask(prompt)[0] == score.expected
    assert "a bug" in internal_errors[0]
    internal_errors.clear()


@pytest.mark.parametrize("place", ["worker._have_ended", "inspector.Inspector.inspect", "weights.ServerWeights.update"])
def test_a_bug_in_the_bookkeeping_leaves_no_request_waiting(tmp_path, options, internal_errors, place):
    """One request has a load, and the other a save. tests/engines/survey_bugs.py tries every function."""
    with contextlib.closing(Engine(models.llama(tmp_path / "model"), options, disable_log_stats=False)) as engine:
        prompts = [prompt_of(2), prompt_of(2)]
        scores = [engine.ask(prompts[0])[0].expected, engine.ask(prompts[1], max_offload_tokens=0)[0].expected]
        with mock.patch(f"kvkeep.vllm.{place}", side_effect=KeyError("a bug")):
            names = [engine.add(prompt) for prompt in prompts]
            assert [engine.finish(name)[0] for name in names] == scores
        assert engine.ask(prompts[0]) == (scores[0], 0)
        assert reasons(engine.llm) == ["internal_error"]
    assert "a bug" in internal_errors[0]
    internal_errors.clear()


def test_the_gauge_tells_of_a_bug_at_the_start(tmp_path, options, internal_errors):
    with (
        mock.patch("kvkeep.vllm.worker.Inspector", side_effect=KeyError("a bug")),
        contextlib.closing(Engine(models.llama(tmp_path / "model"), options, disable_log_stats=False)) as engine,
    ):
        engine.ask([5])
        assert reasons(engine.llm) == ["internal_error"]
    internal_errors.clear()


def reasons(llm):
    return [it.labels["reason"] for it in llm.get_metrics() if it.name == "vllm:kvkeep_state" and it.value]
