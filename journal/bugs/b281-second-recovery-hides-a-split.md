# B281: a second recovery hid an earlier split

**Found by** an independent test of the cluster's fixes (model-run).

**How it showed.** Three masters of five were recovered, saved a value and stopped. The other two were recovered with `--nodes-lost`, replaced it and stopped. The first part returned one master short and was recovered again.
When all masters met, the replaced value was served with no alarm. 70c00c5 has the bug too.

**Cause.** A master that gives way knew only the winner's latest recovery. The check of [B132](b132-two-recoveries-meet-unnoticed.md) needed equal counts, and the check by clocks saw only service after that recovery.
But one that keeps the cache goes on serving what was saved after the one before. So a second recovery also hid a majority that had [served beside the first](b28-two-clusters-after-recover.md).

**Fix.** The membership lists the recoveries back to the last that emptied the cache, each with its age, and every message carries the list (`consensus/lineage.rs`). Both checks go over all of them.
The list holds 32. If it is full, a master that last served before its start raises the alarm.

A master that joined after a recovery took its own joining for the time of it, which hid a split as soon as the others were gone. It now takes the time from its peers.

**Tests.** `a_second_recovery_of_one_part_does_not_hide_that_another_replaced_its_values` on real processes. In the consensus crate, `recoveries_that_keep_the_cache_hide_no_earlier_split`,
`a_second_recovery_hides_no_majority_that_served_beside_the_first` and `a_master_that_joined_after_a_recovery_can_tell_who_served_beside_it` failed without the fix. Each also has cases that must raise no alarm.

**Guessed wrongly.** That any master which has served under an id that the winner lacks should raise the alarm. The first master of [B104](b104-earlier-recovery-wins.md) would then stop a cluster that has been emptied since it died.

**Cost.** Four bytes in each message between masters, and up to 29 for each listed recovery. A membership with such a list is part of log files 3 and snapshot files 2.
