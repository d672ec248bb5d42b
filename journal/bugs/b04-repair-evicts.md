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

**Left, or guessed wrongly.** Only the primary knows which copies are gone for good. After a failover on full disks their repair
waits for puts, and `status` says so.
