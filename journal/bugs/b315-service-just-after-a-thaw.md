# B315: what a primary confirmed just after a thaw gave way with no alarm

**Found by** checking the argument for what is left of [B28](b28-two-clusters-after-recover.md), and then shown on real processes.

**How it showed.** Two masters and two nodes were frozen. The third master was recovered with `--nodes-lost`, saved a value, and stopped. The others thawed, saved another value of the key, and were stopped within a second.
When all met, the first value was served. With 3 s between the thaw and the put, the alarm came.

**Cause.** The fix of [B103](b103-thawed-masters.md). For 2 s after a stall a primary did not count as serving, since the heartbeats that waited in its sockets prove nothing. It served all the same.

**Fix.** It also counts from the commit of a put that it granted since the stall, and from a removal that it has had witnessed since. Nothing that waited in a socket can cause either without a live disk.

**Tests.** `a_put_just_after_a_thaw_shows_that_two_clusters_have_run` and its twin for a remove, on real processes. Both failed without the fix.
`a_primary_that_has_just_thawed_is_a_rival_by_what_it_has_granted_since` shows that an earlier grant raises no alarm.

**The second fix.** Service is stored only with a write to the log. A put has its own entry. But a remove that missed wrote nothing, and a remove's entry could be written before the witnesses had shown that
its primary served. So masters that confirmed only removes left no trace, and a miss needed no thaw for that. Now every remove and purge has an entry and a new mark, and is confirmed only if that
entry was written while the primary served and told its standbys so. Otherwise it takes another entry, which comes after the witnesses' answer (`primary/witnesses.rs`).

`a_remove_that_misses_just_after_a_thaw_shows_that_two_clusters_have_run` and `a_remove_that_misses_long_after_a_thaw_shows_that_two_clusters_have_run` kill the masters as soon as the call returns. Both failed without it.

A put had the same gap if the primary thawed before its standby, and wrote the entry before it had heard that one. Such a put is now confirmed after one more entry (`primary/reservations.rs`).
`a_put_whose_standby_thaws_last_shows_that_two_clusters_have_run` failed without that.

**Guessed wrongly.** That a remove which finds nothing confirms nothing. An independent test of the fix (model-run) showed that the other part's value then outlived it. And then that only the first 2 s
after a thaw needed an entry. The test of that passed only because it set a quota after the remove, which wrote to the log.
The first try at the second fix took entry after entry until the next tick, since only that updated what a primary tells its standbys. The fuzzer of the primary found it.

**Cost.** One comparison of times for each commit. A remove that misses now waits for the log and the witnesses like any other, so it is slower, and `UNAVAILABLE` at once with too few witnesses up.
Like any entry, it also puts a master that is cut off behind, so that a `recover` of that one empties the cache.

**Left, by reading.** A new primary confirms a commit that is sent again without waiting for a disk. If the old one wrote that entry just after a thaw, and the new one stops before it has opened a disk, there is no trace.
Waiting would slow the puts of every failover. It belongs with what is left of [B28](b28-two-clusters-after-recover.md).

**The tests' own race.** They failed in about one run of thirty. The two returning masters could lead for a moment and raise an alarm of their own, so `recover` ran before the awaited one. They now wait for an alarm in a later epoch than the recovery's.
