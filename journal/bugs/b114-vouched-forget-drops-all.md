# B114: `forget --masters-are-current` could succeed and still drop everything

**Found by** an independent test of the second fixes of the witnesses (model-run).

**How it showed.** One node of two was late after a restart of the masters. The other was heard, died, and was forgotten with the flag. The primary
changed before the late one returned, and every object was dropped.

**Cause.** The flag ended only the calls that had yet to hear the disk. Who has been heard is not in the log, so the next primary waited for it again.

**Fix.** It ends every call that names the disk. That costs nothing.

**Test.** `vouching_for_the_masters_outlasts_a_primary_that_had_heard_the_dead_witness`
