# A worker that froze while there was room stopped its tenant once there was none

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** A worker froze in a batch of 16% of its quota. Once the quota was full, no put was saved for 29.5 s.

**Cause.** Only 5% of stalled puts let others pass. That covers what is granted on a full quota, but there is no such bound while it has room. Disks and indexes had the same mistake.

**Fix.** All stalled puts that were granted before room ran short beside them are excused. Later ones keep the bound, so that stalls in a row can't empty the cache.

**Test.** `a_writer_that_froze_while_there_was_room_holds_up_no_put_once_there_is_none`. In the tester's script, puts now wait only until the batch is 10 s old.

**Cost.** None. A second worker that freezes while the first still holds its room keeps others waiting, as before.
