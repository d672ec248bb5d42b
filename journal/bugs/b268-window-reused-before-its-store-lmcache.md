# B268: LMCache stored a sliding window's blocks after vLLM had reused them

**Found by** an independent test of the fixes of the adapters (model-run).

**How it showed.** Gemma 3 prefilled a long prompt in steps, in the `lmcache_driven` mode, and LMCache's server stalled for 2 s. Six of seven later hits gave wrong tokens.

**Cause.** That server copies after the step has ended. vLLM frees the blocks that leave the window in the next step, and reuses them. The connector waited for copies only at a
preemption, and at calls to the workers.

**Fix.** With any layer that is not full attention, a step that follows a store first waits for LMCache's copies.

**Test.** `test_a_windows_blocks_are_copied_before_the_next_step_can_reuse_them` in `test_lmcache.py`. The tester's fuzzer, with no stall, had 7 of 534 answers off before the fix, and 0 of 356 after it.

**Cost.** For such models, copies no longer overlap the next step, and a stalled LMCache server stalls the engine until it has been given up.

**What it missed.** That wait went on after the server had been given up ([B293](b293-killed-server-holds-up-a-window-lmcache.md)), and such a server still copied reused blocks
([B292](b292-store-after-being-given-up-lmcache.md)).
