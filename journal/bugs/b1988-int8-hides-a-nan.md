# B1988: int8 layers hid a NaN that had spread (vLLM)

**Found by** an independent test of the fix of B1693 (model-run).

**How it showed.** As [B1987](b1987-fp8-hides-a-nan.md) did, with a 16-bit KV cache. The checkpoint was W8A8 with static scales, and left its first layer in 16 bits.

**Cause.** Rounding to int8 turns a NaN into ordinary numbers, so no look at the saved state can see it.

**Fix.** For a quantised model on the CPU, the direct connector reads each new block after its first step. If it holds a NaN or an infinity, nothing that builds on it is saved until vLLM gives it out again.
The first try read it before that step, which caused B2066.

**Test.** `test_a_quantised_model_saves_nothing_on_top_of_a_block_that_held_a_nan`.

**Cost.** Such a server reads each new block once, which was not timed.

**Considered.** To clear such blocks would also mend vLLM's own answer. But vLLM may already have copied a state into a new block, and a wrong write would be worse than this bug.

**Behind LMCache.** That connector has no such check, and stored the spoilt state. On a CPU it now runs a quantised model or KV cache without the cache, and says so once. That covers B2029 and B2067 there too.
The test is `test_a_model_that_can_hide_a_nan_runs_without_the_cache`, which failed before. Those servers must use the direct connector to get hits.

**Not tried.** Neither connector has the check on a GPU. Nobody has seen whether its kernels spread a NaN and then hide it.
