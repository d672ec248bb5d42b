# With frozen nodes, each request for one token stopped all of vLLM

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** With `lookup_timeout` set to 1 s, a bystander's 20 tokens took 7 to 10 s in place of 0.5 s.

**Cause.** Before a prefill's answer leaves, the scheduler waits for its marker to be put, and it waited for as long as a lookup may take.

**Fix.** It waits 25 ms at most, whatever the options.

**Test.** `test_no_option_makes_the_whole_engine_wait_longer_for_a_marker` in `test_vllm_config.py`.

**Cost.** If a marker is later than that, the decode server may miss. A first fix, which waited in full unless an earlier marker
was overdue, was dropped: it would stall again each time that one failed. The limit alone was not enough either, as
[a batch's waits added up](b81-marker-waits-add-up-vllm.md).
