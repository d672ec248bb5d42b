# B293: a killed LMCache server held up a sliding-window model

**Found by** an independent test of the last fixes (model-run).

**How it showed.** Gemma 3, the `lmcache_driven` mode. LMCache's server was killed during a prefill. vLLM gave it up for dead, but the request was still unanswered 97 s later, when the run was ended.
In the `engine_driven` mode any model waited in the same way.

**Cause.** Since [B268](b268-window-reused-before-its-store-lmcache.md)'s fix, each step after a store called LMCache's `flush_inflight_stores`. That waits up to `lmcache.mp.mq_timeout`, 300 s,
for each pending store, and ignores the heartbeat. So does each stage of a copy that the worker makes.

**Fix.** Every wait for a copy ends when a heartbeat fails, or after three heartbeats' time. [B292](b292-store-after-being-given-up-lmcache.md)'s permits make that safe.

**Test.** `test_a_server_that_dies_before_a_store_holds_up_no_request` in `test_lmcache_stalls.py`. The first script passed too, and gave way to it.

**Cost.** A copy that takes over 30 s is given up, where it had 300.
