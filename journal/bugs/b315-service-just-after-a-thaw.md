# B315: what a primary confirmed just after a thaw gave way with no alarm

**Found by** checking the argument for what is left of [B28](b28-two-clusters-after-recover.md), and then shown on real processes.

**How it showed.** Two masters and two nodes were frozen. The third master was recovered with `--nodes-lost`, saved a value, and stopped. The others thawed, saved another value of the key, and were stopped within a second.
When all met, the first value was served. With 3 s between the thaw and the put, the alarm came.

**Cause.** The fix of [B103](b103-thawed-masters.md). For 2 s after a stall a primary did not count as serving, since the heartbeats that waited in its sockets prove nothing. It served all the same.

**Fix.** It also counts from the commit of a put that it granted since the stall, and from a removal that it has had witnessed since. Nothing that waited in a socket can cause either without a live disk.

**Tests.** `a_put_just_after_a_thaw_shows_that_two_clusters_have_run` and its twin for a remove, on real processes. Both failed without the fix.
`a_primary_that_has_just_thawed_is_a_rival_by_what_it_has_granted_since` shows that an earlier grant raises no alarm.

**Guessed wrongly.** That a remove which finds nothing confirms nothing. An independent test of the fix (model-run) showed that the other part's value then outlived it. In those 2 s such a remove now takes
an empty entry and a new mark (`a_remove_that_misses_just_after_a_thaw_shows_that_two_clusters_have_run`).

**Cost.** One comparison of times for each commit, and that entry.

**Still open.** A put's own entry notes the service, on the primary. For a remove only the log's next write does. A remove that misses more than 2 s after the thaw writes nothing, and nor does an idle primary,
so masters that confirm only such removes leave no trace (`tests/known_bugs/cluster/remove_long_after_a_thaw.py`). Not tried: forcing one write when a primary first counts as serving.
Masters that die between a remove and that write would still leave none.
