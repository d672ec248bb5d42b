# B2095: keeps that are extended during a reboot evict other objects

Fixed while the other nodes have free room for the absent disk's kept and pinned copies, and open past that. **Found by** an independent test of the last fixes (model-run).

**How it showed.** On disks that were 85% full, extending keeps while one node rebooted cost 13 to 18 of 540 other objects, with no put. 0.4.0 lost none.

**Cause.** Since B1870's fix a keep waits for its missing copy, and that repair may evict, even if the copy's node is about to return.
There had been free room for all of the kept copies, but the stand-ins of other objects had taken it.

**Fix.** The audit of a dormant disk lists its kept and pinned objects first. The same scene then lost none of 540.
The order holds within one disk. If several turn dormant together, the first one's other objects may still take the room.

**What is left.** On disks that were 93% full, 24 of 591 objects were still lost.

**Tests.** `the_stand_ins_of_kept_objects_get_the_free_room_first_so_that_an_extension_evicts_nothing`. For what is left, `tests/known_bugs/keeps/extended_keeps_evict_in_a_reboot.py` now fills its disks to 93%.
