# B293: a killed LMCache server holds up a sliding-window model

**Found by** an independent test of the last fixes (model-run). **Open.** It was not tried at 70c00c5.

**How it showed.** Gemma 3, the `lmcache_driven` mode. LMCache's server was killed during a prefill. vLLM gave it up for dead, but the request was still unanswered 97 s later, when the run was ended.

**Cause, by reading.** Since [B268](b268-window-reused-before-its-store-lmcache.md)'s fix, which probably brought this on, each step after a store calls `_finish_copies`. That first calls LMCache's
`handle_preemptions`, whose `flush_inflight_stores` waits up to `lmcache.mp.mq_timeout`, 300 s, for each pending store and ignores the heartbeat.

**Not tried.** Running the loop that watches the heartbeat before that call should end the wait. But a server that had only stalled would then reach
[B292](b292-store-after-being-given-up-lmcache.md) sooner, so fix that first.

**Script.** `tests/known_bugs/engines/lmcache_killed_stalls_the_engine.py`.
