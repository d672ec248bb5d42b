# B2171: a large save timed out on its own checksums (vLLM)

**Found by** an independent test of the fix of B2068 (model-run). It was never released.

**How it showed.** A program held the engine on a CPU. A step of 4,096 tokens, at 224 KiB a token, saved only 10 of its 32 chunks within the default 5 s.

**Cause.** A save copies 64 MiB at a time, and compared all of its blocks twice for each copy.

**Fix.** It compares only the blocks that it has just copied, once. The tester's script then saved all 32 chunks, in 2.7 s on a shared machine (one run).

**Test.** `test_a_save_in_batches_asks_about_each_page_once_and_ends_at_one_that_changed`. It uses a new argument, so it was not run without the fix.

**Cost.** None.
