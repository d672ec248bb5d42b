# B302: Qwen3-Next did not start with the LMCache connector

**Found by** an independent test of the last fixes (model-run).

**How it showed.** In the `lmcache_driven` mode vLLM ended during its start, though the manual said that such a model runs without the cache.

**Cause.** [B261](b261-recurrent-layers-lmcache.md)'s fix stopped loads and stores, but still showed the KV cache to LMCache, which refuses some layouts.

**Fix.** For a model with recurrent layers vLLM gets a connector that does nothing, and LMCache never hears of it.

**Test.** `test_a_model_with_recurrent_layers_runs_without_the_cache` in `test_lmcache.py`.
