"""What a real vLLM server with a local cache tells a router."""

import json

import vllm_models as models
from harness import Vllm, assert_feeds_the_dashboard, tokens, wait_for
from router import Router

#: Which one depends on where the tests keep their files.
LOCAL = ("CPU", "STORAGE")


def test_a_router_follows_the_local_cache(tmp_path, options):
    endpoint = f"ipc://{tmp_path}/events"
    events = json.dumps({"enable_kv_cache_events": True, "endpoint": endpoint})
    flags = ("--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", "--kv-events-config", events)
    # A chunk is 384 KiB, and a prompt has five.
    options |= {"local_cache": str(tmp_path / "local"), "local_cache_size": "8MiB", "trace": str(tmp_path / "trace")}
    router = Router(endpoint)
    with Vllm(tmp_path / "log", options, *flags, model=models.llama(tmp_path / "model"), threads=1) as server:
        server.complete(tokens(0, 645), max_tokens=2)
        wait_for(lambda: len(router.holds(*LOCAL)) == 20, "the prompt to be announced")
        first = dict(router.holds(*LOCAL))
        assert first == router.holds("GPU")
        assert_feeds_the_dashboard(server.metrics())

        seeds = iter(range(1, 10_000))

        def has_left():
            server.complete(tokens(next(seeds), 645), max_tokens=2)
            return not first.keys() <= router.holds(*LOCAL).keys()

        wait_for(has_left, "other prompts to push it out")
        assert first.keys() <= router.holds("GPU").keys()
    recorded = [json.loads(line)["hash_ids"] for line in (tmp_path / "trace").read_text().splitlines()]
    assert [len(blocks) for blocks in recorded] == [5] * next(seeds)
