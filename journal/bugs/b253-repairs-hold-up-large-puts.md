# Repairs that joined holes held up large puts

**Found by.** An independent test of the fixes of eviction (model-run). **Open, and partly fixed.** It came with [B215](b215-no-repair-among-holes.md)'s fix.

**How it showed.** After a node died, dozens of repairs queued for the disks' turns at joining holes, and a put of 3 MiB timed out behind them.

**Cause, in part.** Turns went by the time waited, though only puts have deadlines.

**Tried.** A repair that may evict nothing now gives its turn to any put (`a_large_put_does_not_wait_behind_repairs_that_join_holes`), and so waits for as long as large puts
keep every disk joining holes. The first put still takes 7 s on links of 5 MB a second, against 0.7 s with no repairs. The guess, not checked, is that it and its
moves queue behind the 32 repairs that are under way already.

**Why B215's fix stays.** Without it those objects are not repaired, and a second loss takes them.

**Script.** `tests/known_bugs/disks/repairs_hold_up_a_large_put.py`.
