# vLLM 0.36's readiness probe ended most saves

**Found by** an independent test of the fixes for vLLM and LMCache (model-run).

**How it showed.** After one `GET /health_generate` on an idle server, no prompt that shared a prefix with an earlier one was saved.

**Cause.** The probe calls the workers' `probe_forward`. Since the fix for state that was never computed, a call that is not listed as harmless
makes vLLM's prefix cache ambiguous, and this one was not listed.

**Fix.** It is listed beside `execute_dummy_batch`, which runs the same dummy step.

**Test.** `test_saves_on_top_of_vllms_cache_survive_a_health_probe` in `test_vllm_weights.py`, under vLLM 0.36.

**Cost.** None.
