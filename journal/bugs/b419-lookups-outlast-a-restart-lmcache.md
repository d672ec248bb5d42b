# B419: a quick restart of LMCache's server left requests waiting for 300 s

**Found by** an independent test of the connectors (model-run).

**How it showed.** The server was killed and started again within 10 s. Six requests hung for 301 s on an idle engine.

**Cause.** The old server had taken their lookups, and no heartbeat failed. [B303](b303-quick-restart-ends-caching-lmcache.md) had bounded only the wait for copies.

**Fix.** The scheduler waits as long for a reply as the workers do, which is three heartbeats. The longest answer in three restarts then took 30 s.

**Test.** `test_a_request_whose_lookup_is_never_answered_is_computed` in `test_lmcache_window.py`.

**Cost.** A clear of LMCache through vLLM's reset is also reported as failed after that time.
