# B253: repairs held up large puts among small holes

**Found by** an independent test of the fixes of eviction (model-run). It came with [B215](b215-no-repair-among-holes.md)'s fix.

**How it showed.** After a node died, a put of 3 MB timed out. On links of 5 MB a second it took 7 s, against 0.7 s with no repairs.

**Cause.** Turns at joining holes went by the time waited, though only puts have deadlines. And a node made its moves like any copy: in one queue behind the repairs, and by reading from
itself through its link, where each small object waited for the repairs' chunks.

**Fix.** A repair that may evict nothing gives its turn to any put. That alone left the 7 s. Moves now have their own queue, and the node reads them from its disk with no connection.

**Tests.** `a_large_put_does_not_wait_behind_repairs_that_join_holes`, `a_move_within_the_disk_waits_for_no_copy_from_another_node`.

**Cost.** Such a repair waits for as long as large puts keep every disk joining holes. Moves no longer count toward `--bandwidth` or the node's bytes read and written.
The put still shares the link with up to eight repairs, and took 3.5 s in one run of that scene.
