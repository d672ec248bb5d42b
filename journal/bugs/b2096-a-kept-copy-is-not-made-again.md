# B2096: a dead node's kept copies are not made again on full, idle disks

Fixed in part in 0.5.0, and for one host at a time in 0.6.0. **Found by** an independent test of the last fixes (model-run).

**How it shows.** One node died, and another 40 s later. Then 11 to 18 of 100 kept objects of two copies were hidden. `status` listed `copies_stuck`.

**Cause.** A dormant disk's repairs wait for free room or for puts. Letting those of kept objects evict at once made a plain reboot evict (B2075), and was undone.
So on idle disks they waited for the whole retention.

**Fix.** A kept object's repair may evict if it has too few copies outside nodes that have been dormant for an hour. Lenders are left out.
A first draft asked only whether some copy had departed. By reading, a second node's reboot would then have evicted for objects that had their stand-ins already.
Kept objects also get any free room first ([B2095](b2095-extended-keeps-evict-in-a-reboot.md)).

**What failed (B2160).** The first version asked whether the disk had departed, which a replaced one does at once. An independent test (model-run) rebooted a node whose two drives came back under each other's paths, one of them late.
That evicted 47 of 1,088 objects. Now only the hour counts, and none is evicted. The test is `a_disk_that_is_late_while_another_has_its_path_evicts_nothing_for_its_kept_copies`.

**Cost.** A node that returns after more than an hour may have cost other objects as many bytes as it had kept.

**What is left.** Take full, idle disks and a node that has been silent for 40 s. In one history it is rebooting, and the promise is that nothing is evicted. In another it is dead, a second node is about to die,
and only an eviction makes room for the copy. No process can tell the two apart, so any wait leaves a span like this. The argument does not fix the hour, which is the one that all other rules use.
It also assumes that no room is set aside for such copies. The disks' headroom is 5%, and keeps may take a quarter.

**A review** (model-written, by reading) found that this shows only that some wait is needed. Five minutes might do, and a keep of an hour or less gains nothing now.
Nor does it hold for a lender that has been away for long. Treating that like a node after the same hour is the next thing to try. It was not built, and no test covers that case.

## How it ended

The [reserve](../reserve.md) has room for one host's kept copies, a lender's too, and they are made again when its lease ends. The hour still applies to what does not fit, as when several hosts are lost.

**Tests.** `each_node_of_a_full_cluster_can_reboot_with_no_eviction_and_no_kept_object_a_copy_short` and `kept_copies_past_the_reserve_evict_on_full_idle_disks_once_their_nodes_are_long_gone_and_no_others_do`.
