# B175: a restored disk lost the objects that had only been moved

**Found by** an independent test of moves within a disk (model-run).

**How it showed.** A node returned with a backup from before a large put. 319 objects that the backup held whole missed.

**Cause.** A report names copies by generation, and a move gives a new one. So the record seemed to be lacking, and the old copy was released. B16's fix brought this.

**Fix.** If a report both lacks records and has copies with none, the primary asks the node what those copies are. Each that is of its key's present object is put back on record
(`Reinstate`), and the disk reports again. A lacking copy that has its range gives that up (`YieldRoom`). If it is its object's last record it stays, with no room, so the large put returns with the original.
A generation can now leave a disk and come back, so an increment's removals bear only on what came before it.

**Tests.** `a_restored_disk_keeps_what_was_only_moved_since_and_the_original_what_took_its_place`, `only_a_keys_present_object_is_reinstated_and_only_into_vacant_room_before_the_report`,
`generations_that_leave_and_return_are_kept_by_snapshots_and_increments`.

**Cost.** Two log commands and two messages. A swapped file opens later, and the primary goes over its lacking records on its own thread. The fix brought B273, B274 and a part of B291, and left B272.

**Considered.** Dropping the lacking record, which would lose the large put for good if the restore was a mistake. Having the node move each body to its record's range, which needs a buffer, since moves can form a ring.
