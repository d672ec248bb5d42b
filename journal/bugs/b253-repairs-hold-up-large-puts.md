# Repairs that joined holes held up large puts

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B215](b215-no-repair-among-holes.md)'s fix.

**How it showed.** After a node died, dozens of repairs queued for the disks' turns at joining holes, and a put of 3 MiB timed out behind them.

**Cause.** Turns went by the time waited, though only puts have deadlines.

**Fix.** A repair that may evict nothing gives its turn to any put.

**Test.** `a_large_put_does_not_wait_behind_repairs_that_join_holes`.

**Cost.** Such repairs wait for as long as large puts keep every disk joining holes.
