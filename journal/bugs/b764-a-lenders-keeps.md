# B764 and B765: keeps and lent disks

**Found by** an independent tester (model-run), and B765 by tracing that tester's record.

## B764: a lender's keeps stopped at its own disk

**How it showed.** A worker lent 8 MiB beside 192 MiB of nodes. Its keeps were declined at 5.8 MiB while `KEEP-LIMIT` showed 52 MiB, and they left with it.

**Cause.** A keep is asked for after its save, which had been placed like any other.

**Fix.** A reserve says that a keep will follow. It goes to the nodes while their bound has room for it, and to the lender's own disk after that.
The other order would reach the limit too, but the first keeps would still leave with the worker. The cost is that a lender's kept blocks cross the network, as any other worker's do.

**Later fixes.** Blocks that are on a lent disk already now [move to the nodes](k4-kept-blocks-leave-with-a-worker.md). Saves under way were not counted, so those that crossed the nodes' bound together were declined.
They are now, as `saves_that_cross_the_nodes_bound_together_are_all_kept` shows.

**Tests.** `a_lenders_keeps_go_to_the_nodes_and_then_to_its_own_disk_up_to_the_limit_shown` and `a_lender_keeps_more_than_its_disk_holds_and_takes_none_of_it_away`.

## B765: a kept object stayed a copy short

**How it showed.** After a recorded run on full disks, 31 keys with `copies=2` were unavailable with one node down. Lenders had saved 30. A plain worker had saved the last
while one node was dead, one was cut off and one was draining, so only a lent disk could take its second copy. That fits the documented rule that a copy which a lent disk
evicts is repaired only into free room. The record does not show the eviction itself.

None of those was kept. But a story then showed that such an object could be kept, and counted twice against the bound, and still have one copy.

**Fix.** A keep has its object's missing copy made, and that repair may evict. The new copy is pinned, so eviction and repair can't feed each other.

**A later fix.** The keep was granted without waiting for that copy. It now waits, unless the copy can't be made, which `status` then says.
The test is `a_keep_waits_for_a_missing_copy_unless_that_cannot_be_made_and_status_says_so`.

**Test.** `a_keep_brings_back_a_copy_that_a_lent_disk_had_evicted_though_the_nodes_are_full`.
