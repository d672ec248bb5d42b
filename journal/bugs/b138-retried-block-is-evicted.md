# A block whose write started over was evicted from a save under way

**Found by.** A random story against the master, written while looking for B137 (model-run).

**How it showed.** A save of ten blocks was wholly `SAVED`, and its first block was gone. It was not shown on real processes.

**Cause.** A block learns of its successor from its request. One that starts over is asked for alone, so its chain seemed to end there while
the later blocks were being written.

**Fix.** An abort records the block's successor.

**Test.** `a_block_that_starts_over_is_kept_for_those_that_are_still_being_written`.

**Cost.** None known.
