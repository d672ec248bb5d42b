# B389: a drive's passing fault made a drain evict

**Found by** an independent test of the operator's tools (model-run). It is what the fixes of B06 and B64 left.

**How it showed.** An empty node was added before a drain. One of its syncs took 4 s, or they failed for half a second. The drain evicted up to a quarter of the cache on the full disks, and so did the repairs after a `forget`.

**Cause.** One such fault makes a disk read-only, and a read-only disk's room was not waited for.

**Fix.** A drain or repair waits for a failing drive's room as it does for a dead node's.

**Test.** `a_drain_waits_for_the_room_of_a_failing_drive_until_that_is_mended_or_drained_too`, which fails without the fix.

**Cost.** If the only room is on a drive that stays read-only, the drain waits with `copies_stuck` until that drive is drained too, and a repair goes at the pace of puts.
Puts still go elsewhere at once, and evict their own size there.
