# K6: the node that knew of lost history was refused as damaged

**Found by** reading, and shown by an independent test of the documented limits (model-run).

**How it showed.** Folders from before 0.4.0 were put back with their witness, and a node that had joined since started last. It was refused, and removed values hit with no alarm.

**Cause.** The restored log drew a second secret, so the node's mark looked forged.

**Fix.** A log that had disks before its secret believes the mark of any disk that it does not know. How entries apply is unchanged, so a recovery signs such a mark itself in order to forgive it.

**Test.** `a_node_that_joined_after_the_upgrade_raises_the_alarm_when_all_else_is_put_back`.

**Cost.** In a cluster from before 0.4.0, whoever has a node's credential can raise a false alarm with a new disk.
