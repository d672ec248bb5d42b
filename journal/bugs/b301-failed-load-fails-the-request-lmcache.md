# B301: a failed LMCache load ended its request with an error

**Found by** reading, while [B292](b292-store-after-being-given-up-lmcache.md) was being fixed.

**How it showed.** With the manual's settings, a request whose load was under way when LMCache's server stalled got HTTP 500.

**Cause.** vLLM's default `kv_load_failure_policy` is `fail`. Only kvkeep's own connector changed it.

**Fix.** Both connectors set it to `recompute`, with a warning.

**Test.** `test_a_load_that_starts_late_is_recomputed_and_writes_nothing` in `test_lmcache_stalls.py`.
