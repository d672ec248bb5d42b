"""One change at a time makes a real vLLM server miss, and the same set-up hits in a new process."""

import json
import shutil

import pytest
import vllm_models as models
from harness import PARTS, PATIENT, Vllm, assert_same, tokens, wait_for

PROMPT = tokens(0, 600)
CACHED = 512


class Site:
    """A model, always under the same name."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.write(model_seed=0)

    def write(self, model_seed):
        models.llama(self.cluster.folder / "model", model_seed)

    def serve(self, *flags, **options):
        folder = self.cluster.folder
        options = {"masters": self.cluster.masters, **PATIENT, **options}
        flags = ("--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", *flags)
        return Vllm(folder / "vllm.log", options, *flags, model=folder / "model", threads=1)

    def assert_misses(self, server, prompt=PROMPT, chunks=CACHED // 128, **fields):
        """Also waits for the saves, which shows that the connector was at work."""
        before = len(self.cluster.objects())
        answer, loaded = server.ask(prompt, **fields)
        assert loaded == 0
        self.cluster.wait_for_objects(before + PARTS * chunks)
        return answer


@pytest.fixture(scope="module")
def site(cluster):
    site = Site(cluster)
    with site.serve() as server:
        site.expected = site.assert_misses(server)
        site.batch = [tokens(seed, 500) for seed in range(1, 7)]
        site.batch_expected = server.complete_all(site.batch, max_tokens=200)
        assert server.metric("num_preemptions_total") == 0
        cluster.wait_for_objects(PARTS * (4 + 6 * 5))
    return site


def test_same_set_up_hits_and_survives_preemption(site):
    """Sampling defaults and the longest sequence change no state."""
    (site.cluster.folder / "model" / "generation_config.json").write_text('{"temperature": 0.3, "do_sample": true}')
    with site.serve("--num-gpu-blocks-override", "110", "--max-model-len", "2000") as server:
        # vLLM now holds the first two of the four blocks that make up the first object.
        server.complete(PROMPT[:70])
        answer, loaded = server.ask(PROMPT)
        assert loaded == CACHED - 64
        assert_same(answer, site.expected)
        site.assert_misses(server, cache_salt="another user")

        # Six sequences of 500 tokens fit 110 blocks of 32, and outgrow them halfway to 700.
        for answer, expected in zip(server.complete_all(site.batch, max_tokens=200), site.batch_expected, strict=True):
            assert_same(answer, expected)
        assert server.metric("num_preemptions_total") > 0
        wait_for(lambda: server.metric("kv_cache_usage_perc") == 0, "the blocks to be freed")


def test_a_server_with_another_place_size_and_role_hits(site):
    folder = shutil.copytree(site.cluster.folder / "model", site.cluster.folder / "elsewhere")
    flags = ["--skip-tokenizer-init", "--dtype", "float32", "--block-size", "32", "--kv-cache-memory-bytes", "128M"]
    flags += ["--max-num-seqs", "3", "--max-num-batched-tokens", "300", "--seed", "7", "--no-enable-prefix-caching"]
    flags += ["--served-model-name", "model", "alias", "--kv-cache-metrics", "--scheduling-policy", "priority"]
    env = {"VLLM_LOGGING_COLOR": "0", "VLLM_DECODE_SERVICE_HOST": "127.0.0.1", "VLLM_CACHE_ROOT": str(folder / "cache")}
    options = {"masters": site.cluster.masters, **PATIENT}
    with Vllm(folder / "vllm.log", options, *flags, model=folder, threads=2, role="kv_consumer", env=env) as server:
        answer, loaded = server.ask(PROMPT)
    assert loaded == CACHED
    assert_same(answer, site.expected)


def test_saves_generated_tokens_under_speculation_and_chunked_prefill(site):
    guesses = json.dumps({"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_max": 1})
    flags = ("--speculative-config", guesses, "--max-num-batched-tokens", "100", "--max-num-seqs", "8")
    prompt, before = tokens(100, 50) * 12, len(site.cluster.objects())
    with site.serve(*flags, "--no-enable-prefix-caching") as server:
        next_turn = prompt + server.complete(prompt, max_tokens=200)["token_ids"]
        assert server.metric("spec_decode_num_draft_tokens_total") > 0
        site.cluster.wait_for_objects(before + PARTS * 6)
        answer, loaded = server.ask(next_turn)
        assert loaded == 768
        assert_same(answer, site.assert_misses(server, next_turn, chunks=6, cache_salt="recompute"))


def test_embeddings_count_by_their_values(site):
    with site.serve("--enable-prompt-embeds", "--no-enable-prefix-caching") as server:
        expected = site.assert_misses(server, None, prompt_embeds=models.embeddings(0))
        answer, loaded = server.ask(None, prompt_embeds=models.embeddings(0))
        assert loaded == CACHED
        assert_same(answer, expected)
        assert server.ask(None, prompt_embeds=models.embeddings(1))[1] == 128


def test_another_tenant_misses(site):
    with site.serve(tenant="other") as server:
        site.assert_misses(server)


def test_other_weights_under_the_same_name_miss(site):
    site.write(model_seed=1)
    try:
        with site.serve() as server:
            site.assert_misses(server)
    finally:
        site.write(model_seed=0)


def test_another_data_type_misses(site):
    with site.serve("--dtype", "float16") as server:
        site.assert_misses(server)


def test_each_rank_keeps_its_own_part_if_sharing_across_parallelism_is_off(site):
    ranks = ("--tensor-parallel-size", "2")
    with site.serve(*ranks, "--no-enable-prefix-caching", share_across_tp=False) as server:
        site.assert_misses(server)
        assert server.state() == ("sharing", "only_at_equal_parallelism")
        assert 'same tensor parallelism, as "share_across_tp" is off' in server.log()
        answer, loaded = server.ask(PROMPT)
    assert loaded == CACHED
    assert_same(answer, site.expected)


def test_refuses_to_start_without_the_weights_identity(site):
    server = site.serve("--load-format", "dummy")
    try:
        wait_for(lambda: server.process.poll() is not None or server.is_up(), "vLLM", 600)
        assert server.process.poll() not in (None, 0)
    finally:
        server.stop()
    assert "kvkeep refuses to start: can't identify the weights" in server.log()
