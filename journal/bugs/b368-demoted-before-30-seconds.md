# B368: a frozen master could lose its vote just short of 30 s

**Found by** `each_master_in_turn_is_frozen_until_it_loses_its_vote`, which failed once in `scripts/test` on a fresh clone, on a machine at a load average over 100.

**How it showed.** The test saw the demotion less than 30 s after it had frozen a standby.

**Cause,** by reading and from the logs. The 30 s ran from the standby's last reply, which comes before the freeze by as long as heartbeats are apart.

**Fix.** They run from when that reply is overdue, one election timeout later. The process test is unchanged.

**Test.** `a_late_heartbeat_takes_nothing_from_those_30_seconds` failed without the fix.

**Guessed wrongly.** That any freeze between two heartbeats would show it. With heartbeats on time, the next check falls just past the 30 s.

**Cost.** A silent master is demoted 0.3 s later.
