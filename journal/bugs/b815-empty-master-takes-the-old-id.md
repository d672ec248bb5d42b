# B815: an empty master takes the id of a cluster that was given up

**Found by** the simulator, with plain 13105197 and `--packed --keeps --encrypt` 13302833, on the product's code of 30dff8f9.

**How it shows.** After `recover --nodes-lost` has made a new cluster, an emptied master is ignored, and `status` says that the masters have disks from different clusters.
If its leader has restarted too, there is no primary.

**Cause.** The new cluster's log begins with the old id, so an empty master takes its id from its leader. If it reads the log's first part and the leader's end in one batch,
it has no leader when it applies them, and takes the id in the log. That needs a log whose beginning no snapshot has replaced.
It may also explain `--emptied` 641088, which was [put down to a late message](../seeds-after-the-five-rules.md#false-alarms).

**Fix.** It takes the id as each message is handled. By reading, it could still take the old id from a snapshot that is installed just after its leader has gone.

**Test.** `an_empty_master_whose_leader_dies_does_not_join_the_cluster_that_was_given_up`.
