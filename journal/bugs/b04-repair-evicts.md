# A node's reboot evicted objects with two copies

**Found by.** Independent tests of the nodes, of the operator's tools, of stress and with a recorder of requests (all model-run).

**How it showed.** A node was away for 15 s, on nearly full disks or near a quota. With no put, 8 to 49% of the objects missed
afterwards.

**Cause.** Repair made room as a put does, for copies that were only hidden, and the hidden copy counted toward the quota and the
record limit beside its stand-in. Each victim went with all of its copies.

**Fix.** The catalog counts no more copies of an object than were asked for. A repair takes free room, and beyond that a byte for
each byte that puts commit while it waits. Only a copy that is damaged or forgotten is worth an eviction by itself. When a disk
opens, surplus copies are dropped before anything is evicted ahead.

**Tests.** `a_reboot_evicts_nothing_from_full_disks`, `a_reboot_evicts_nothing_at_a_limit_even_across_a_restart_of_the_master`,
`repair_finishes_on_full_idle_disks_once_the_missing_one_is_forgotten`,
`repair_finishes_on_full_busy_disks_at_a_byte_for_each_that_is_put`.

**Cost.** On a full cluster, objects keep one readable copy for longer. Stand-ins take memory beyond the record limit. Reading a
snapshot makes one more pass over the index if any object has several copies.

## After a change of primary

**How it showed.** On full, idle disks, a hand-over just after a `forget` left 72 objects with one copy of two (model-run).

**Cause.** Only the primary knew which copies were gone for good. An object that is short of copies may instead have had one evicted from a lent disk, which is worth no eviction.

**Fix.** The catalog marks the remaining records when a copy is lost, damaged or forgotten. Snapshots and increments keep the mark.

**Tests.** `repair_finishes_on_full_idle_disks_across_a_restart_of_the_master`, `what_a_lent_disk_has_evicted_is_worth_no_eviction_to_a_new_primary`,
`how_an_object_lost_a_copy_is_kept_by_snapshots_and_increments`.

**Cost.** Snapshots and increments are of version 5. A loss that an older snapshot already holds has no mark, and its repair waits for puts or free room.
