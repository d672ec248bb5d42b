# B300: LMCache stored shared memory that no worker had written

**Found by** reading LMCache, while [B293](b293-killed-server-holds-up-a-window-lmcache.md) was being fixed.

**How it showed.** The `engine_driven` mode, with `--shm-name`. vLLM was killed just after it had asked for room for a store. Once the server had reaped it, a new vLLM loaded
256 tokens of that prompt, and answered wrongly.

**Cause.** When a worker leaves or is reaped, the server ends its pending writes as if they were complete. By reading, a worker that stalls until then also writes to memory that has been given to another chunk.

**Fix.** The plug-in keeps the server from offering its pool to workers, and warns. State travels in messages, as it does by default.

**Test.** `test_a_store_that_starts_late_keeps_no_other_prompts_state[by-worker]` in `test_lmcache_stalls.py`. Without the fix the chunk stays reserved, and never hits.

**Cost.** `--shm-name` no longer speeds up copies, for any engine of that server.
