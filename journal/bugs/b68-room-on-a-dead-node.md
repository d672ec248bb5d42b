# Puts and repairs waited for room that evictions had freed on a dead node

This covers B68 and B69.

**Found by.** An independent test of the fixes of eviction (model-run). It was new with them.

**How it showed.** On four full nodes with two copies, one kill stopped every put for 8.9 s. Then 1,080 puts paid for no repair, and a second loss
took hot objects.

**Cause.** An object is evicted with all of its copies, so the dead node's disk gained room. Puts, repairs and drains wait for a disk that is away and has room.

**Fix.** Only the room that a disk had when it could last be written is waited for, and never its headroom alone. A repair that puts have paid for waits for no disk.
Nor do puts wait for a disk whose node is back with another in its place, which the simulator found.

**Tests.** `puts_do_not_wait_for_room_that_their_evictions_free_on_a_stopped_node`, `a_drain_does_not_wait_for_room_that_evictions_free_on_a_stopped_node`,
`a_repair_that_puts_have_paid_for_waits_for_no_disk_that_is_away`, `puts_do_not_wait_for_a_disk_whose_node_is_back_with_another_in_its_place`.

**Cost.** Room that removes free on a disk while it is away is not waited for either.

**After a change of primary.** A new primary did not know what room a disk had before, and waited for all of it: 2 of 100 puts failed. The catalog now counts what each disk has lost
to evictions, or while dormant, since it last took a copy, and a primary that has never seen the disk writable does not wait for that. Snapshots keep the count.
The tests are `a_new_primary_does_not_wait_for_room_that_evictions_freed_on_a_stopped_node` and `a_new_primary_waits_for_the_node_that_has_the_room`.
So if a quota empties a disk, and the primary changes and the node restarts before any put goes there, puts don't wait for it.
