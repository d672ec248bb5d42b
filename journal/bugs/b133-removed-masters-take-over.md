# B133: masters that were removed after a recovery took over

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** Two masters froze, the third was recovered, and the two were removed. When they thawed they deposed it again and again. Once it restarted they led, and saved keys missed.

**Cause.** No entry goes to a master that is no member, so they never learned of the recovery. The recovered one took their terms, and at a restart took their votes for a sign that its group had grown.

**Fix.** A master that is no member and has been through fewer recoveries is disowned: its terms and votes are ignored, and every message tells it so. It steps down, answers no lookup, and stands in no election until it is added again or an operator forces one.

**Tests.** `masters_that_were_removed_after_a_recovery_stand_no_more_until_they_are_added`.

**Cost.** One more byte in each message between masters. The mark is in memory only, so removed masters that restart while the cluster's own are out of reach can elect each other until they hear one.
