"""Context parallelism, in which each rank holds a share of every block's tokens."""

import vllm_models as models
from harness import Vllm, assert_same, tokens
from vllm_pair import FLAGS, PROMPT, settle


def test_each_rank_gets_its_own_tokens_back(tmp_path, cluster, named):
    model = models.llama(tmp_path / "model", num_key_value_heads=1)
    flags = (*FLAGS, "-tp", "2", "-dcp", "2", "--block-size", "128")
    flags += ("--worker-extension-cls", "vllm_context_parallel.Extension")
    with Vllm(tmp_path / "vllm.log", named | {"experimental": True}, *flags, model=model, threads=1) as server:
        assert server.ask(PROMPT, max_tokens=3)[1] == 0
        settle(server)
        # A chunk is a block of each rank.
        assert len(cluster.objects()) == 2 * 4
        for prompt, hit in (PROMPT, 1024), (PROMPT[:700] + tokens(1, 100), 512):
            server.post("/reset_prefix_cache")
            answer, loaded = server.ask(prompt, max_tokens=3)
            assert loaded == hit
            assert_same(answer, server.complete(prompt, max_tokens=3, cache_salt=f"recomputed {hit}"))
            server.settle()
