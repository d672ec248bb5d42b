# B1692: a decode server saved NIXL's state as its own (vLLM)

**Found by** an independent test of real servers (model-run).

**How it showed.** With a Mamba hybrid, `--prefix-match-unit` and a prefill server on other weights, a later plain request loaded 256 tokens and was wrong from its first.

**Cause.** The connector inferred another connector's load from the tokens that it could not account for. Less than a block passed for the end of a hit in vLLM's own cache.

**Fix.** It reads the number of external tokens from vLLM's own allocation.

**Test.** `test_another_connectors_load_of_less_than_a_block_is_not_saved`.

**Cost.** Servers with that flag, or whose KV cache groups differ in block size, start cold. So do they behind LMCache.
