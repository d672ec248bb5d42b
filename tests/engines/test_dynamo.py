"""What routers learn of the cluster: Dynamo's own indexer from the events, and any router by asking."""

import contextlib
import json
import os
import sys
import urllib.error
import urllib.request

import pytest
import vllm_models as models
from harness import PATIENT, Vllm, end, free_port, launch, together, tokens, wait_for

BLOCK = 32
FLAGS = ("--skip-tokenizer-init", "--dtype", "float32", "--block-size", str(BLOCK), "--enable-lora")
FLAGS += ("--middleware", "kvkeep.vllm.route.CachedTokens")


class Indexer:
    def __init__(self, log, endpoint):
        self._port = free_port()
        flags = ["--port", str(self._port), "--block-size", str(BLOCK), "--threads", "1", "--workers", f"1={endpoint}"]
        self.process = launch([sys.executable, "-m", "dynamo.indexer", *flags], log, os.environ)

    def matches(self, prompt, **more):
        """The tokens that the server has on its GPU, and in any storage."""
        body = json.dumps({"token_ids": prompt, "model_name": "default"} | more).encode()
        request = urllib.request.Request(
            f"http://127.0.0.1:{self._port}/query", body, {"Content-Type": "application/json"}
        )
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=60) as reply:
            found = json.load(reply)["instances"].get("1", {})
            return found.get("gpu", 0), found.get("disk", 0)


@pytest.fixture(scope="module")
def fleet(cluster):
    """Two servers of one tenant, of which the first announces and has room for little, and one of another tenant."""
    folder, endpoint = cluster.folder, f"tcp://127.0.0.1:{(port := free_port())}"
    model, options = models.llama(folder / "model"), {"masters": cluster.masters, **PATIENT}
    flags = (*FLAGS, "--lora-modules", f"tuned={models.adapter(folder / 'adapter', seed=1)}")
    events = json.dumps({"enable_kv_cache_events": True, "endpoint": f"tcp://*:{port}"})
    small = ("--kv-events-config", events, "--max-model-len", "640", "--num-gpu-blocks-override", "48")
    indexer = Indexer(folder / "indexer.log", endpoint)
    try:
        with together(
            Vllm(folder / "a.log", options | {"announce_saves": True}, *flags, *small, model=model, threads=1),
            Vllm(folder / "b.log", options, *flags, model=model, threads=1),
            Vllm(folder / "c.log", options | {"tenant": "other"}, *flags, "--api-key", "k", model=model, threads=1),
        ) as servers:
            wait_for(lambda: indexer.matches([1]), "the indexer")
            yield indexer, *servers
    finally:
        end(indexer.process)


def test_the_indexer_knows_a_prompt_that_only_the_cluster_still_has(fleet):
    indexer, first, _, _ = fleet
    first.complete(saved := tokens(0, 520), max_tokens=1)
    first.complete(unsaved := tokens(1, 520), max_tokens=1, kv_transfer_params={"max_offload_tokens": 0})
    for seed in range(5, 8):
        first.settle()
        first.complete(last := tokens(seed, 630), max_tokens=1)
    wait_for(lambda: indexer.matches(last)[0], "the last prompt's events")
    gpu, stored = wait_for(lambda: (it := indexer.matches(saved))[1] == 512 and it, "the first prompt's")
    assert gpu < 128
    assert indexer.matches(unsaved)[1] < 128
    assert first.ask(saved, max_tokens=1)[1] == stored - gpu


def test_a_server_says_how_much_of_a_prompt_the_cluster_has(fleet):
    """The second has served no request when it is first asked."""
    _, first, second, stranger = fleet
    prompt = tokens(3, 400)
    for fields in {"cache_salt": "alice"}, {"model": "tuned"}:
        assert second.cached_tokens(prompt, **fields) == 0
        first.complete(prompt, max_tokens=1, **fields)
        wait_for(lambda: second.cached_tokens(prompt, **fields) == 384, "the saves")  # noqa: B023
        assert second.cached_tokens(prompt[:300] + tokens(4, 100), **fields) == 256
        assert stranger.cached_tokens(prompt, key="k", **fields) == 0
        assert second.ask(prompt, max_tokens=1, **fields)[1] == 384
    for fields in {}, {"cache_salt": "bob"}, {"cache_salt": "alice", "model": "tuned"}:
        assert second.cached_tokens(prompt, **fields) == 0


@pytest.mark.parametrize(
    ("prompt", "fields", "status"),
    [
        ([1], {"key": "wrong"}, 401),
        ([-1], {}, 400),
        ("text", {}, 400),
        ([1], {"salt": "a"}, 400),
        ([1], {"model": "x"}, 404),
        ([1] * 5000, {}, 400),
    ],
)
def test_a_bad_question_is_refused(fleet, prompt, fields, status):
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fleet[-1].cached_tokens(prompt, **{"key": "k"} | fields)
    assert refusal.value.code == status
    assert fleet[-1].cached_tokens([], key="k") == 0
