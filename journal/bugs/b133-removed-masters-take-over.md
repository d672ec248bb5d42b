# B133: masters that were removed after a recovery took over

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** Two masters froze, the third was recovered, and the two were removed. When they thawed they deposed it again and again. Once it restarted they led, and saved keys missed.
After the first fix they still did if they restarted out of its reach. With two nodes that had been down since before the recovery, they then served a value that had been replaced.

**Cause.** No entry goes to a master that is no member, so they never learned of the recovery. The first fix told them, but they kept that only in memory. Nor was a member told,
though it is in the same state until its snapshot has arrived.

**Fix.** Every message between masters names the latest recovery that its sender knows to have committed. A master whose log lacks it stores that in its log's frames. It then stands in no election, follows no
earlier history and answers no lookup, until it has caught up or an operator forces an election. That recovery outranks the one that it knew of, and empties the cache. The terms and votes of
such a master count for nothing while it is no member.

**Tests.** `masters_that_have_heard_of_a_recovery_elect_no_one_after_a_restart` and `masters_that_were_removed_after_a_recovery_stand_no_more_until_they_are_added`.

**Cost.** Version 3 of the log's files. If the recovered masters are lost before the others have caught up, those wait for `recover`.

**Not covered.** Masters that have never heard of the recovery see the same as if the recovered one were only down. That is [B28](b28-two-clusters-after-recover.md).
