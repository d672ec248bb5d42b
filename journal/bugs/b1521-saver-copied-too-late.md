# B1521: `copy=True` stored the last block under every key

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** A generator yielded four blocks in one scratch buffer. `BackgroundSaver` saved the fourth under all four keys.

**Cause.** It listed the buffers first, to see whether to shed the save, and copied them afterwards.

**Fix.** Anything but a list or a tuple is copied as it is yielded.

**Test.** `test_each_block_is_copied_before_the_next_is_made`, which failed before the fix.

**Cost, and what is left.** A generator's blocks are copied even if the save is then shed.
