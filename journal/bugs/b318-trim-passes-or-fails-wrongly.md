# B318: a rollback's hook passed when it was turned away, and failed on a passing refusal

**Found by** an independent test of the operator's tools (model-run), the first part by reading. Neither was released.

**How it showed.** With a credential that the masters refused, `masters trim` exited 0, so Helm would have deleted masters that were serving. On a healthy cluster under heavy load it failed twice:
with "too few of the other masters are reachable" just after it had removed the primary, and with "the master stopped answering".

**Cause.** It took any failure to get a status for a broken release. And it asked only once for each removal.

**Fix.** It fails if a master that would leave turns it away. If none of those is running, it still passes, so a release with wrong credentials can be rolled back. A removal that fails is tried again for one timeout.

**Tests.** `a_trim_that_the_masters_turn_away_fails_if_one_that_would_leave_is_running` and `a_trim_waits_for_a_master_that_is_only_slow`. Both failed without the fix. The second freezes a master, and uses no load.

**Cost.** A refusal that lasts is reported 20 s later.
