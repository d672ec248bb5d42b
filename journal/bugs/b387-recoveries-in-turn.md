# B387: the return of a master that was recovered as often empties a later recovery's cache

**Found by** an independent test of [B104](b104-earlier-recovery-wins.md)'s fix (model-run), as a lead, and then shown on the real programs.

**How it shows.** Master A goes on alone, is recovered twice, and dies. B is recovered, empties the cache, and serves. When A returns, `history_lost` is raised, and B's objects are lost. No wrong value is served.

**Cause.** Histories are ordered by their counts of recoveries, and a `recover` that meets lost history counts twice. B can't learn A's count from the disks. With equal counts the loser raises the alarm if it has ever served,
which is [B132](b132-two-recoveries-meet-unnoticed.md)'s rule and needs no clock. With more, A wins, also with the alarm.

**What was tried.** A recovery that gives up history took a count above the epoch that the disks had shown, so it outranked all that they had seen. That kept B's objects, with A recovered twice or three times.

But a lower count gives way quietly unless the clocks say that it served later. Let A return while B is down, with two nodes that B's `--nodes-lost` went without, and replace a key. If A's clock is an hour ahead when the two meet,
B served the key's earlier value with no alarm, in two runs of two. Today's code raises the alarm there. Making the leap depend on every node being in reach did not help, since by then B has forgotten the others.
A wrong value is worse, so it was undone.

**Fix.** [The disks store the number of each recovery](../recover.md), so B takes a higher one than A's, and A stands down when it returns. What undid the first try was `--nodes-lost`,
which now makes another cluster.

**Test.** `a_master_that_was_recovered_twice_stands_down_for_a_later_recovery_which_keeps_its_objects`. It replaces a script that showed the bug at 6b3d1a5.
