"""Latent attention, drafts and images on real vLLM servers."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import vllm_models as models
from harness import PARTS, Vllm, assert_same, together, tokens, wait_for
from hit_rate import assert_counted
from vllm_pair import FLAGS, PROMPT, assert_shares, settle, two_servers


def test_latent_attention_is_stored_once_for_all_ranks(tmp_path, cluster, options):
    model, before = models.deepseek(tmp_path / "model"), cluster.objects()
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--tensor-parallel-size", "2")
    # The CPU's own kernel for RoPE gets this model wrong.
    flags += ("--compilation-config", json.dumps({"custom_ops": ["all", "-rotary_embedding"]}))
    # There is room for the eight objects, of 288 KiB, but not for two of each.
    local = options | {"local_cache": str(tmp_path / "local"), "local_cache_size": "3MiB"}
    servers = (Vllm(tmp_path / f"{n}.log", o, *flags, model=model, threads=1) for n, o in enumerate([options, local]))
    with together(*servers) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("kvkeep_loaded_objects_total") == 2 * 8
        saved = cluster.objects() - before
        assert len(saved) == 8
        # This test comes first. Both ranks would have loaded what the first server missed.
        assert_counted(cluster, loaded=first.metric("kvkeep_loaded_objects_total") + 2 * 8, missed=2 * 8)

        # Both ranks can now get them only from the cache that they share.
        expected = second.complete(PROMPT)
        # Sleep first asks each rank's process to finish its transfers.
        second.post("/sleep")
        second.post("/wake_up")
        cluster.damage(saved)
        cluster.wait_for_nodes()
        second.post("/reset_prefix_cache")
        answer, loaded = second.ask(PROMPT)
        assert (loaded, second.metric("kvkeep_failed_loads_total")) == (1024, 0)
        assert_same(answer, expected)


def test_what_all_ranks_hold_is_stored_once_beside_recurrent_states(tmp_path, cluster, options):
    model, before = models.qwen3_next(tmp_path / "model", kv_heads=1), cluster.objects()
    flags = ("--skip-tokenizer-init", "--dtype", "bfloat16", "--tensor-parallel-size", "2")
    flags += ("--worker-extension-cls", "vllm_replicas.Extension")
    with two_servers(tmp_path, options | {"model_id": "m"}, model, *flags) as (first, second):
        block = int(re.search(r"attention block size to (\d+) tokens", first.log())[1])
        assert_shares(first, second, 2 * block, tokens(0, 2 * block + 10))
        # Two chunks of attention, and each rank's state of three groups.
        assert len(cluster.objects() - before) == 2 + 2 * 3
        assert second.metric("kvkeep_loaded_objects_total") == 2 * (2 + 3)


def test_eagle(tmp_path, options):
    model, head = models.llama(tmp_path / "model"), models.eagle(tmp_path / "head")
    draft = json.dumps({"method": "eagle", "model": str(head), "num_speculative_tokens": 2})
    with two_servers(tmp_path, options, model, *FLAGS, "--speculative-config", draft) as (first, second):
        assert_shares(first, second, 1024)
        assert second.metric("spec_decode_num_draft_tokens_total") > 0
        # The head's state for a token depends on the next one.
        second.post("/reset_prefix_cache")
        assert second.ask(PROMPT[:1024] + tokens(1, 50))[1] == 1024 - 128


def test_a_hit_that_leaves_no_room_for_a_draft_is_computed(tmp_path, options):
    """vLLM wants two blocks beside a load's, and has 29 in all."""
    flags = (*FLAGS, "--block-size", "32", "--max-model-len", "928", "--num-gpu-blocks-override", "30")
    draft = json.dumps({"method": "ngram", "num_speculative_tokens": 32, "prompt_lookup_max": 3})
    flags += ("--max-num-batched-tokens", "128", "--max-num-seqs", "4", "--speculative-config", draft)
    with Vllm(tmp_path / "vllm.log", options, *flags, model=models.llama(tmp_path / "model"), threads=1) as server:
        prompt = tokens(0, 916)
        # A chunk at a time, as saves may hold only half of the blocks.
        for end in range(128, 916, 128):
            server.complete(prompt[: end + 2], max_tokens=1)
            server.settle()
        wait_for(lambda: server.metric("kvkeep_saved_objects_total") == PARTS * 7, "the saves")
        # vLLM would pad the last one's lone token with empty guesses, which it gets wrong beside other requests.
        for length, hit in (916, 0), (890, 768), (800, 768), (770, 768), (769, 640):
            server.settle()
            server.post("/reset_prefix_cache")
            answer, loaded = server.ask(prompt[:length], max_tokens=2)
            assert loaded == hit
            assert_same(answer, server.complete(prompt[:length], max_tokens=2, cache_salt="new"))


def test_a_forced_reset_while_pipeline_stages_have_steps_under_way(tmp_path, named):
    flags = (*FLAGS, "-pp", "2", "--worker-cls", "vllm_pipeline.Worker")
    flags += ("--max-num-batched-tokens", "128", "--max-num-seqs", "8")
    prompts = [tokens(seed, 2500) for seed in range(4)]
    with Vllm(tmp_path / "vllm.log", named, *flags, model=models.llama(tmp_path / "model"), threads=1) as server:
        with ThreadPoolExecutor(1) as thread:
            answers = thread.submit(server.complete_all, prompts, max_tokens=3)
            wait_for(lambda: server.metric("num_requests_running") or answers.done(), "the prefill")
            for _ in range(5):
                server.post("/reset_prefix_cache?reset_running_requests=true")
                time.sleep(0.2)
        server.settle()
        server.post("/reset_prefix_cache")
        for prompt, first in zip(prompts, answers.result(), strict=True):
            answer, loaded = server.ask(prompt, max_tokens=3)
            assert loaded == 2432
            expected = server.complete(prompt, max_tokens=3, cache_salt="new")
            assert_same(first, expected)
            assert_same(answer, expected)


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
