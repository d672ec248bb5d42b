# B417: through LMCache, a failed load gave other requests wrong tokens

**Found by** an independent test of the connectors (model-run).

**How it showed.** Mistral has a sliding window in its only KV cache group. LMCache's server stalled as a load began, and an unrelated request that was decoding got wrong tokens from then on, 3 times of 3.
So did its prompt when it was asked again. With full attention and asynchronous scheduling, the engine died.

**Cause.** With one group, LMCache reports a failed load by its blocks. They include the null block, and blocks of vLLM's own hit. vLLM rewinds every running request that has one, which then computes into blocks that its window has given back.
Setting the failure policy to `recompute` had opened that path.

**Fix.** A failed load is reported by its request, as LMCache does with several groups. The keys' version is 6, since state that was computed on those blocks may have been stored.

**Test.** `test_a_failed_load_rewinds_no_other_request` in `test_lmcache_window.py`. Its first forms, with short steps and a roomy KV cache, passed without the fix.

**Cost.** The engines start cold. LMCache fails a load whole, so no loaded prefix is lost.
