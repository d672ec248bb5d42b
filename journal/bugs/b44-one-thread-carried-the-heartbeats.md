# B44, in part: one thread that stood still cost a healthy primary its place

**Found by** `three_join_storms_at_once_cause_no_election`, once, on a machine with no other load, and then by reading.

**How it showed.** The primary was replaced, and had logged no pause. In later runs the CPU that takes the drive's interrupts stood still for up to 280 ms while nodes formatted their disks.
The failed run was not traced, so that is only the likeliest cause. Stopping the `peer` thread on purpose gives the same: an election, and no pause in the log.

**Cause.** A pause of the core thread was covered by the `peer` thread, and nothing covered that one. Every heartbeat passed through it, and the core thread blamed its silence on the other masters.

**Fix.** Two `pulse` threads now repeat the heartbeats, and write them to the sockets themselves. Each keeps to half of the process's CPUs, so one CPU can't hold both. While the `peer` thread is late,
the core thread waits for it, and logs that. So a pause of either is the same pause, which is covered for 3 s (`io/master/pulse.rs`). The three storms' disks, which had been moved to tmpfs, are on the drive again.

**Tests.** `a_long_pause_of_the_thread_of_the_links_causes_no_election` stops that thread for 1.5 s, on the primary and then on both standbys. It failed without the fix. Another stops it together with the core thread and
one `pulse` thread, and a third checks that the two share no CPU. `a_primary_whose_links_are_stuck_is_replaced` shows the bound. No test stalls a CPU itself.

**Guessed wrongly.** That it was enough to bound each pause. An independent test of the fix (model-run) let the `peer` thread run for 5 ms between pauses of 2.5 s, and that primary was never replaced.
Its pauses now add up, and time without one takes from the sum (`a_primary_whose_links_run_only_for_moments_is_replaced`). The core thread had the same fault: [B370](b370-core-thread-runs-for-moments.md).

**Cost.** Two threads that wake every 30 ms. A primary whose `peer` thread is stuck for good is replaced after 3 s, and not 0.45 s.

**What is left.** Nothing covers a master whose every thread stands still, which can't be told from a frozen one. That may be what happened at [load averages of 300](b44-weakened-tests.md).

A script showed that: the primary's threads got the lowest priority on one core, beside eight busy loops, and it was replaced within a second. It is a [limit](../../docs/limits.md#what-no-rule-prevents).
No fix exists that keeps failovers as quick. Until a starved primary runs again, the standbys hear just what they would from a frozen one, so any timeout that spares the one also waits for the other.
