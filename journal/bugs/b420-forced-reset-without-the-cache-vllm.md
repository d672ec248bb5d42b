# B420: a forced reset failed on a server that ran without the cache (vLLM)

**Found by** an independent test of the connectors (model-run).

**How it showed.** Qwen3-Next with the LMCache connector and two pipeline stages: 20 forced resets of 20 gave HTTP 500. With no connector none did.

**Cause.** For any connector, vLLM keeps freed blocks until the steps under way have ended. The stand-in that caches nothing lacked the real connectors' way round that.

**Fix.** It loads nothing, so it turns that off, unless it is inside a `MultiConnector`.

**Test.** `test_a_forced_reset_of_an_engine_that_runs_without_the_cache` in `test_vllm_overlap.py`.

**Cost.** None.
