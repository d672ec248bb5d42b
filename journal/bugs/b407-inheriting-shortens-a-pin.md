# B407: a pin lapsed early when the block before it inherited one

**Found by** an independent test of [B402](b402-inherited-pins-lift-real-ones.md)'s fix (model-run). It was older than that.

**How it showed.** Chains had an unpinned head, a pinned document and a pinned question that was never read. 20 of 20 documents were evicted 14 minutes after their last read.

**Cause.** The head inherited from the last pinned block, and every block between them took that one's time of last use.

**Fix.** It inherits from the pinned block that was used last, and a block with its own pin is left alone.

**Test.** `a_block_that_inherits_a_pin_shortens_none`.

**Cost.** None.
