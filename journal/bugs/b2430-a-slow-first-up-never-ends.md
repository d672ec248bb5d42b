# B2430: a slow first `kvkeep up` waited for ever

**Found by** the test of a hundred nodes, on a busy machine (model-run).

**How it showed.** `up` printed "waiting for the witnesses" without end, though they were seated. Nothing was lost.

**Cause.** It asked for the status with no time for the primary's answer. For its first four seconds a connection then tries the primary again.
After that it gives the view of any master with the latest position, and a standby counts no seats.

**Fix.** Once the cluster exists, `up` gives the primary 250 ms.

**Test.** `a_slow_first_start_still_ends` stops `up` for 4.5 s in the middle of its start. It was not run without the fix.
