# B305: requests that waited for LMCache's loads could stop vLLM for good

**Found by** looking for [B304](b304-hit-with-no-room-for-a-draft-vllm.md)'s mistake elsewhere.

**How it showed.** Gemma 3 with 80 blocks was sent six prompts whose starts were cached. Two were loaded, neither could get the blocks to go on, and no request was answered.

**Cause.** vLLM sets too few blocks aside for a parked request with a sliding window. The manual said that kvkeep guards against that, but only its own connector did.

**Fix.** The LMCache connector uses the same `Room`: a load starts only if every parked request could still run.

**Test.** `test_requests_that_are_parked_for_loads_leave_each_other_room` in `test_lmcache.py`.

**Cost.** In a full KV cache some loads start later.
