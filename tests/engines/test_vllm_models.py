"""Each kind of model on real vLLM servers: a second server hits, and answers as vLLM's own prefix cache does."""

import json
import random
import re
from concurrent.futures import ThreadPoolExecutor

import vllm_models as models
from harness import Vllm, assert_same, together, tokens, wait_for

PROMPT = tokens(0, 1100)
FLAGS = ("--skip-tokenizer-init", "--dtype", "float32")


def two_servers(folder, options, model, *flags):
    return together(*(Vllm(folder / f"{n}.log", options, *flags, model=model, threads=1) for n in (1, 2)))


def settle(server):
    """Waits until the server's saves have ended, and checks that none was dropped."""
    wait_for(lambda: server.metric("kvkeep_saved_objects_total"), "a save")
    server.settle()
    assert server.metric("kvkeep_dropped_saves_total") == 0


def assert_shares(first, second, loaded, prompt=PROMPT):
    """The first server answers twice, so that its second answer comes from its own cache where it has one."""
    assert first.ask(prompt)[1] == 0
    settle(first)
    expected = first.complete(prompt)
    answer, hit = second.ask(prompt)
    assert (hit, second.metric("kvkeep_failed_loads_total")) == (loaded, 0)
    assert_same(answer, expected)


def capacity(server):
    return re.search(r"KV cache size: ([\d,]+) tokens", server.log())[1]


def test_sliding_window(tmp_path, cluster, options):
    before = cluster.objects()
    model = models.gemma3(tmp_path / "model")
    flags = (*FLAGS, "--block-size", "32", "--max-num-batched-tokens", "512")
    with two_servers(tmp_path, options, model, *flags) as (first, second):
        assert_shares(first, second, 1024)
        # One group of full attention, and two of which only the last 200 tokens are needed.
        assert second.metric("kvkeep_loaded_objects_total") == 8 + 2 * 2
        # vLLM itself keeps no window in the middle of a prompt.
        branch = PROMPT[:700] + tokens(1, 50)
        second.post("/reset_prefix_cache")
        answer, loaded = second.ask(branch)
        assert loaded == 640

        # With several groups, a failed load starts the request again from nothing.
        cluster.damage(cluster.objects() - before)

        def load_fails():
            second.post("/reset_prefix_cache")
            assert_same(second.complete(branch), answer)
            return second.metric("kvkeep_failed_loads_total")

        wait_for(load_fails, "a load that finds the damage")
    with Vllm(tmp_path / "plain.log", None, *flags, model=model, threads=1) as plain:
        assert capacity(plain) == capacity(second)
        assert_same(answer, plain.complete(branch))


def test_attention_sinks(tmp_path, options):
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16")
    with two_servers(tmp_path, options, models.gpt_oss(tmp_path / "model"), *flags) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("kvkeep_loaded_objects_total") == 8 + 1


def test_a_window_shorter_than_a_chunk_under_preemption(tmp_path, options):
    model, draw = models.gemma3(tmp_path / "model", window=64), random.Random(0)
    prompts = [tokens(n % 4, draw.randrange(130, 1000)) + tokens(n + 4, draw.randrange(1, 100)) for n in range(16)]
    flags = (*FLAGS, "--block-size", "32", "--max-num-batched-tokens", "300", "--max-model-len", "1200")
    cramped = Vllm(tmp_path / "1.log", options, *flags, "--num-gpu-blocks-override", "80", model=model, threads=1)
    plain = Vllm(tmp_path / "2.log", None, *flags, "--no-enable-prefix-caching", model=model, threads=1)

    def answers(server):
        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(lambda prompt: server.complete(prompt, max_tokens=40), prompts))

    with together(cramped, plain):
        for answer, expected in zip(answers(cramped) + answers(cramped), answers(plain) * 2, strict=True):
            assert_same(answer, expected)
        assert cramped.metric("num_preemptions_total") > 0
        assert cramped.loaded_tokens() > 0
        cramped.settle()

        # vLLM would load two of these at once, into 56 blocks. Neither could then get the 27 that it needs to go on.
        heads = [tokens(seed, 768) for seed in range(100, 106)]
        for head in heads:
            cramped.complete([*head, 0], max_tokens=1)
            cramped.settle()
        cramped.post("/reset_prefix_cache")
        answer, loaded = cramped.ask(batch := [head + tokens(0, 280) for head in heads])
        assert loaded > 0
        assert_same(answer, plain.complete(batch[0]))


def test_mamba_hybrid(tmp_path, options):
    model = models.qwen3_next(tmp_path / "model")
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--worker-extension-cls", "vllm_kernels.Extension")
    with two_servers(tmp_path, options, model, *flags) as (first, second):
        block = int(re.search(r"attention block size to (\d+) tokens", first.log())[1])
        assert_shares(first, second, (len(PROMPT) - 1) // block * block)

        # No state was kept after the first block. A prompt that branches there shows where one is wanted.
        for server in first, second:
            server.post("/reset_prefix_cache")
        branches = [PROMPT[: block + 10] + tokens(seed, 2 * block) for seed in (1, 2)]
        assert first.ask(branches[0])[1] == 0
        settle(first)
        answer, loaded = second.ask(branches[1])
        assert loaded == block
        assert_same(answer, first.complete(branches[1]))
    with Vllm(tmp_path / "plain.log", None, *flags, model=model, threads=1) as plain:
        assert capacity(plain) == capacity(second)


def test_latent_attention_is_stored_once_for_all_ranks(tmp_path, cluster, options):
    model, before = models.deepseek(tmp_path / "model"), cluster.objects()
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--tensor-parallel-size", "2")
    # There is room for the eight objects, of 288 KiB, but not for two of each.
    local = options | {"local_cache": str(tmp_path / "local"), "local_cache_size": "3MiB"}
    servers = (Vllm(tmp_path / f"{n}.log", o, *flags, model=model, threads=1) for n, o in enumerate([options, local]))
    with together(*servers) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("kvkeep_loaded_objects_total") == 2 * 8
        saved = cluster.objects() - before
        assert len(saved) == 8

        # Both ranks can now get them only from the cache that they share.
        expected = second.complete(PROMPT)
        cluster.damage(saved)
        wait_for(lambda: all(n["state"] == "open" for n in cluster.status()["namespaces"]), "the nodes")
        second.post("/reset_prefix_cache")
        answer, loaded = second.ask(PROMPT)
        assert (loaded, second.metric("kvkeep_failed_loads_total")) == (1024, 0)
        assert_same(answer, expected)


def test_eagle(tmp_path, options):
    model, head = models.llama(tmp_path / "model"), models.eagle(tmp_path / "head")
    draft = json.dumps({"method": "eagle", "model": str(head), "num_speculative_tokens": 2})
    with two_servers(tmp_path, options, model, *FLAGS, "--speculative-config", draft) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("spec_decode_num_draft_tokens_total") > 0
        # The head's state for a token depends on the next one.
        second.post("/reset_prefix_cache")
        assert second.ask(PROMPT[:1024] + tokens(1, 50))[1] == 1024 - 128


def test_multi_token_prediction(tmp_path, options):
    flags = (*FLAGS, "--speculative-config", json.dumps({"method": "mtp", "num_speculative_tokens": 1}))
    with two_servers(tmp_path, options, models.mimo(tmp_path / "model"), *flags) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("spec_decode_num_draft_tokens_total") > 0
        # Three layers, and the one that predicts.
        assert second.metric("kvkeep_loaded_bytes_total") == 1024 * 4 * 1024


def test_images_count_by_their_content(tmp_path, options):
    ask = models.ask_about

    def close(a, b):
        return max(abs(x - y) for x, y in zip(a, b, strict=True)) < 1e-3

    with two_servers(tmp_path, options, models.llava(tmp_path / "model"), "--dtype", "float32") as (first, second):
        cat, loaded = ask(first, 0, uuid="photo")
        assert loaded == 0
        settle(first)
        # Another image under the same id shares only the text before it.
        dog, loaded = ask(second, 1, uuid="photo")
        assert loaded == 128
        assert not close(dog, cat)
        second.post("/reset_prefix_cache")
        again, loaded = ask(second, 0)
        assert loaded == 384
        assert close(again, cat)

        # With its processor's cache emptied, vLLM takes a new image under the old id, and serves the old one's state.
        before = first.metric("kvkeep_saved_objects_total")
        first.post("/reset_mm_cache")
        first.post("/reset_prefix_cache")
        assert close(ask(first, 2, uuid="photo")[0], cat)
        first.settle()
        assert first.metric("kvkeep_saved_objects_total") == before
