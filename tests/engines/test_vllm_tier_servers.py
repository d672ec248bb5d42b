"""Whole vLLM servers with `--kv-offloading-size` beside kvkeep, and no `model_id`."""

import json
import os
import shutil
import sys
from pathlib import Path

import pytest
import vllm_models as models
from harness import Vllm, assert_feeds_the_dashboard, assert_same, together, tokens, vllm_environment, wait_for
from qualifying import qualify
from router import Router

FLAGS = ("--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", "--kv-offloading-size", "0.03")


@pytest.fixture
def plug_in(tmp_path):
    """The environment of a server that has `vllm_host_copies` installed."""
    (listing := tmp_path / "site-packages/vllm_host_copies-1.dist-info").mkdir(parents=True)
    shutil.copy(Path(__file__).with_name("site-packages") / "vllm_host_copies.py", listing.parent)
    (listing / "METADATA").write_text("Name: vllm-host-copies\nVersion: 1\n")
    (listing / "entry_points.txt").write_text("[vllm.general_plugins]\nhost_copies = vllm_host_copies:register\n")
    return {"PYTHONPATH": os.pathsep.join([vllm_environment(1)["PYTHONPATH"], str(listing.parent)])}


def test_one_rank_and_two_load_each_others_prompts(tmp_path, options, plug_in):
    model, endpoint = models.llama(tmp_path / "model"), f"ipc://{tmp_path}/events"
    options |= {"canonical_layout": True, "block_size": 128, "announce_saves": True}
    events = json.dumps({"enable_kv_cache_events": True, "endpoint": endpoint})
    more = ("--kv-events-config", events, "--middleware", "kvkeep.vllm.route.CachedTokens"), ("-tp", "2")
    router = Router(endpoint)
    starting = (
        Vllm(tmp_path / f"{n}.log", options, *FLAGS, *it, model=model, threads=1, env=plug_in)
        for n, it in enumerate(more)
    )
    with together(*starting) as (one, two):
        for seed, (first, second) in enumerate([(one, two), (two, one)]):
            expected, loaded = first.ask(prompt := tokens(seed, 520), max_tokens=4)
            assert loaded == 0
            wait_for(lambda: one.cached_tokens(prompt) == 512, "the saves")
            answer, loaded = second.ask(prompt, max_tokens=4)
            assert loaded == 512
            assert_same(answer, expected)
            assert second.ask(prompt, max_tokens=1, cache_salt="another user")[1] == 0
        for server in one, two:
            assert server.metric("kvkeep_loaded_objects_total") == 4
            assert server.metric("kvkeep_state", 'reason="none"') == 1
        assert_feeds_the_dashboard(one.metrics())
        wait_for(lambda: router.holds("STORAGE") == router.holds("GPU") != {}, "the prompts to be announced")


def test_an_untested_release_offloads_without_kvkeep(tmp_path, options, cluster, plug_in):
    (tmp_path / "sitecustomize.py").write_text(
        "import engine_process, sys, types\n"
        "version = sys.modules['vllm._version'] = types.ModuleType('vllm._version')\n"
        "version.__version__, version.__version_tuple__ = '0.99.0', (0, 99, 0)"
    )
    env, before = {"PYTHONPATH": f"{tmp_path}{os.pathsep}{plug_in['PYTHONPATH']}"}, cluster.objects()
    with Vllm(tmp_path / "log", options, *FLAGS, model=models.llama(tmp_path / "model"), threads=1, env=env) as server:
        expected = server.complete(prompt := tokens(0, 520), max_tokens=4)
        wait_for(lambda: json.loads(server.post("/reset_prefix_cache") or "{}").get("success", True), "a reset")
        answer, loaded = server.ask(prompt, max_tokens=4)
        assert (loaded, cluster.objects()) == (512, before)
        assert_same(answer, expected)
        assert "RUNNING WITHOUT THE CACHE" in server.log()
        assert server.metric("kvkeep_state", 'reason="untested_release"') == 1


def test_qualify_tries_the_tier_with_the_options_that_decide_its_keys(tmp_path, plug_in):
    command = [Path(sys.executable).with_name("vllm"), "serve", models.llama(tmp_path / "model"), *FLAGS]
    command += ["--enforce-eager", "--kv-cache-memory-bytes", "64M", "--max-model-len", "1024"]
    options = json.dumps({"block_size": 384, "canonical_layout": True})
    code, lines = qualify("--options", options, *command, env=vllm_environment(threads=1) | plug_in)
    assert code == 0
    assert "ok     hits: the second server loaded at least 384 of each prompt's 516 tokens" in lines
