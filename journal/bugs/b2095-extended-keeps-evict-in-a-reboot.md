# B2095: keeps that are extended during a reboot evict other objects

Fixed in part in 0.5.0, and for one host at a time in 0.6.0. **Found by** an independent test of the last fixes (model-run).

**How it showed.** On disks that were 85% full, extending keeps while one node rebooted cost 13 to 18 of 540 other objects, with no put. 0.4.0 lost none.

**Cause.** Since B1870's fix a keep waits for its missing copy, and that repair may evict, even if the copy's node is about to return.
There had been free room for all of the kept copies, but the stand-ins of other objects had taken it.

**Fix.** The audit of a dormant disk lists its kept and pinned objects first. The same scene then lost none of 540.
The order holds within one disk. If several turn dormant together, the first one's other objects may still take the room.

**What is left.** On disks that were 93% full, 24 of 591 objects were still lost.

**What failed.** A keep's repair was built to evict nothing while the missing copy's node was dormant and had not departed. The same scene then lost none of 591.
But such a keep is confirmed with one live copy, which is B1870, and an extension no longer mends [B2096](b2096-a-kept-copy-is-not-made-again.md). Two stories failed:
`a_keep_waits_for_a_stand_in_for_a_dormant_copy_on_full_disks_if_there_is_a_host_for_it` and `a_reboot_evicts_nothing_for_a_kept_object_until_its_keep_is_extended`.
It puts kept objects at risk to spare unkept ones, so it stayed out.

With no room, a keep must evict, be confirmed a copy short, or fail. The third would break no promise, and was not built. Those two stories forbid it too, and keeps could run out while a node is away.

## How it ended

The [reserve](../reserve.md) is set aside when the keep is made. The old script could no longer fill its disks to 93%, so another fills them as far as they go. It lost 36 of 492 objects on 0.5.0, and none of 431 with the reserve.

**Tests.** `each_node_of_a_full_cluster_can_reboot_with_no_eviction_and_no_kept_object_a_copy_short` and `the_stand_ins_of_kept_objects_get_the_free_room_first_so_that_an_extension_evicts_nothing`.
