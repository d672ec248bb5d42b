"""Sliding-window and Mamba hybrids on real vLLM servers."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

import vllm_models as models
from harness import PARTS, Vllm, assert_same, together, tokens, wait_for
from vllm_pair import FLAGS, PROMPT, assert_shares, settle, two_servers


def capacity(server):
    return re.search(r"KV cache size: ([\d,]+) tokens", server.log())[1]


def test_sliding_window(tmp_path, cluster, options):
    before = cluster.objects()
    model = models.gemma3(tmp_path / "model")
    flags = (*FLAGS, "--block-size", "32", "--max-num-batched-tokens", "512")
    with two_servers(tmp_path, options, model, *flags) as (first, second):
        assert_shares(first, second, 1024)
        # One group of full attention, and two of which only the last 200 tokens are needed.
        assert second.metric("kvkeep_loaded_objects_total") == PARTS * (8 + 2 * 2)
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
        assert capacity(plain) == capacity(first)
        assert_same(answer, plain.complete(branch))


def test_attention_sinks(tmp_path, options):
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16")
    with two_servers(tmp_path, options, models.gpt_oss(tmp_path / "model"), *flags) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("kvkeep_loaded_objects_total") == PARTS * (8 + 1)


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
        assert cramped.loaded_tokens() > 0
        cramped.settle()

        # Whether those were preempted depends on the order in which they came. These six start in 11 blocks each,
        # and grow until not even five of them fit in the 80.
        growing = [tokens(seed, 130) for seed in range(200, 206)]
        before = cramped.metric("num_preemptions_total")
        for answer, expected in zip(*(s.complete_all(growing, max_tokens=220) for s in (cramped, plain)), strict=True):
            assert_same(answer, expected)
        assert cramped.metric("num_preemptions_total") > before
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


def test_a_model_that_the_cpus_rope_kernel_gets_wrong_is_not_saved(tmp_path, options):
    """Its state depends on where a step begins, so a hit would differ from a miss."""
    with Vllm(tmp_path / "vllm.log", options, *FLAGS, model=models.lfm2(tmp_path / "model"), threads=1) as server:
        for _ in range(2):
            assert server.ask(PROMPT)[1] == 0
            server.settle()
            server.post("/reset_prefix_cache")
        assert server.metric("kvkeep_saved_objects_total") == 0
        assert server.log().count("RUNNING WITHOUT THE CACHE, as vLLM's CPU kernel for RoPE") == 1
        assert server.state() == ("off", "unsupported_setup")


def test_mamba_hybrid(tmp_path, named):
    model = models.qwen3_next(tmp_path / "model")
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--worker-extension-cls", "vllm_kernels.Extension")
    with two_servers(tmp_path, named, model, *flags) as (first, second):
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

        # A shortened load ends at the last state within its limit, though attention has more.
        second.settle()
        second.post("/reset_prefix_cache")
        answer, loaded = second.ask(PROMPT, kv_transfer_params={"max_load_tokens": 3 * block})
        assert loaded == block
        assert_same(answer, first.complete(PROMPT, cache_salt="computed"))
    with Vllm(tmp_path / "plain.log", None, *flags, model=model, threads=1) as plain:
        assert capacity(plain) == capacity(first)
