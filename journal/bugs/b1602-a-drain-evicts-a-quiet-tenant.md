# B1602: drains and repairs evicted a quiet tenant from a small rack

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** A tenant within its quota lost up to a third of its objects, with the disks 43% full.

**Cause.** The fix of B1506 had a writer make its own room, and a copy between nodes has no writer.

**Fix.** The tenant that is furthest over its share of that disk goes first.

**Test.** `a_drain_onto_a_full_small_host_evicts_the_tenant_that_fills_it`.

**Cost.** Such a search looks at each tenant of the disk.
