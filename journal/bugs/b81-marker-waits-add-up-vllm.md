# With frozen nodes, vLLM stood still for 25 ms for each request for one token

**Found by** an independent test of the fixes for vLLM and LMCache (model-run).

**How it showed.** Under the default options, a batch of 200 such requests took 5.6 s in place of 0.6 s.

**Cause.** The fix that limited each wait for a marker to 25 ms also removed the rule that skips the wait while an earlier marker is overdue.
Its test checked only one wait's length.

**Fix.** Both rules hold.

**Test.** `test_a_batch_waits_only_once_while_a_marker_is_overdue` in `test_vllm_config.py`.

**Cost.** While one marker is overdue, a prefill that outruns its own marker may cost the decode server a miss.
