# B281: a second recovery hides an earlier split

**Open.** `tests/known_bugs/cluster/second_recovery_hides_a_split.py` shows it.

**Found by** an independent test of the cluster's fixes (model-run).

**How it shows.** Three masters of five are recovered, save a value and stop. The other two are recovered with `--nodes-lost`, replace it and stop. The first part returns one master short and is recovered again.
When all masters meet, the replaced value is served with no alarm. The alarm does come if the second part's node returns. 70c00c5 has the bug too.

**Cause.** The check of [B132](b132-two-recoveries-meet-unnoticed.md) needs equal counts of recoveries (`served_a_twin_of`), and the check by clocks knows only the latest recovery (`served_after_recovery_of`).
So a master that hears of a higher count can't tell whether that history went on from its own recovery or from another.

**No fix has been tried.** A history could carry the ids of its earlier recoveries, and a master that has served under an id that the winner lacks would raise the alarm. That changes the log, the snapshots and the masters' messages.
