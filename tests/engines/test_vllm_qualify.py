"""`python -m kvkeep.qualify`, on a release of vLLM's that kvkeep does not know."""

import os
import sys
from pathlib import Path

import pytest
import vllm_models as models
from harness import vllm_environment
from qualifying import qualify

#: Each of the trial's processes runs this at its start.
NEW_RELEASE = """
import engine_process, sys, types
version = sys.modules["vllm._version"] = types.ModuleType("vllm._version")
version.__version__, version.__version_tuple__ = "0.99.0", (0, 99, 0)
"""
#: As if the release numbered its blocks otherwise, so that a load fills them with the wrong state.
WRONG_BLOCKS = """
import importlib.abc
class Hook(importlib.abc.MetaPathFinder):
    def find_spec(self, name, *rest):
        if name == "kvkeep.vllm.worker":
            from kvkeep.adapter.pages import HostMover
            load = HostMover.load
            HostMover.load = lambda self, keys, *rest, **more: load(self, keys[:1] * len(keys), *rest, **more)
sys.meta_path.insert(0, Hook())
"""
#: While a server starts, another program takes its port if that is free.
RIVAL = """
import contextlib, socket
if "--port" in sys.argv:
    rival = socket.socket()
    with contextlib.suppress(OSError):
        rival.bind(("127.0.0.1", int(sys.argv[sys.argv.index("--port") + 1])))
"""


@pytest.fixture
def try_release(tmp_path):
    def try_release(*flags, site=""):
        (tmp_path / "sitecustomize.py").write_text(NEW_RELEASE + site)
        env = vllm_environment(threads=1)
        env["PYTHONPATH"] = os.pathsep.join([str(tmp_path), env["PYTHONPATH"]])
        command = [Path(sys.executable).with_name("vllm"), "serve", models.llama(tmp_path / "model")]
        command += [
            "--skip-tokenizer-init",
            "--enforce-eager",
            "--kv-cache-memory-bytes",
            "64M",
            "--max-model-len",
            "1024",
        ]
        return qualify(*command, "--dtype", "bfloat16", *flags, env=env)

    return try_release


def failures(lines):
    return {line.split()[1] for line in lines if line.startswith("FAILED")}


def test_a_sound_release_is_safe(try_release):
    code, lines = try_release(site=RIVAL)
    assert (code, failures(lines)) == (0, set())
    assert "ok     hits: the second server loaded at least 512 of each prompt's 516 tokens" in lines
    assert any(line.startswith("ok     keeps:") for line in lines)
    assert lines[-1].startswith('It is safe to set "try_release": "0.99.0"')


def test_a_release_whose_hits_give_wrong_state_is_not(try_release):
    code, lines = try_release(site=WRONG_BLOCKS)
    assert (code, failures(lines)) == (1, {"log-probabilities:"})
    assert lines[-1].startswith('Do NOT set "try_release": "0.99.0"')


def test_the_fact_that_keeps_equal_servers_apart_is_named(try_release):
    code, lines = try_release(site="import os; os.environ['VLLM_NEW_NONCE'] = str(os.getpid())")
    assert (code, failures(lines)) == (1, {"key", "in", "hits:"})
    assert any("in one only: $VLLM_NEW_NONCE" in line for line in lines)


def test_a_place_that_has_gone_is_named(tmp_path, monkeypatch):
    os.environ |= vllm_environment(threads=1)
    import vllm

    from kvkeep.qualify.places import check_places

    count, gone = check_places("vllm")
    assert (count > 30, gone) == (True, [])
    with_tier, gone = check_places("vllm", has_tier=True)
    assert (with_tier > count, gone) == (True, [])
    sources = [file.read_text() for file in Path(vllm.__file__).parent.rglob("*.py")]
    (tmp_path / "all.py").write_text("\n".join(sources).replace("_preempt_request", "_preempt"))
    monkeypatch.setattr(vllm, "__path__", [str(tmp_path)])
    monkeypatch.delattr("vllm.v1.request.RequestStatus")
    assert check_places("vllm") == (count, ["_preempt_request", "vllm.v1.request.RequestStatus"])


@pytest.mark.parametrize("words", [[], ["no-such-program"], ["--options", '{"tenant": "a"}', "true"]])
def test_a_mistake_in_the_command_starts_nothing(words):
    assert qualify(*words, env={}) == (2, [])
