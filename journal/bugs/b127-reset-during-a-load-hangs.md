# A reset during a long load stopped vLLM for good

**Found by** an independent test of the connectors (model-run).

**How it showed.** The prefix cache was reset while a prompt of over half the KV cache was loading. No request was answered from then on.

**Cause.** The connector takes a parked request's blocks back for a reset. vLLM still listed it among the prefills for which it keeps room, so its second load
needed room for the prompt twice, and it blocked the queue.

**Fix.** A request that waits with no computed tokens leaves that list, at each step and when vLLM asks about it. That covers loads that failed, too. The first try missed
the second list that vLLM 0.36 keeps.

**Test.** `test_a_request_that_a_reset_sent_back_needs_no_room_for_its_first_try` in `test_vllm_memory.py`, and for LMCache's connector in `test_lmcache_engine.py`.

**Cost.** None to speak of.
