# A copy that a lent disk evicted was never repaired

**Found by.** An independent test of the core (model-run).

**How it showed.** A lender saved with two copies until its disk was full, beside nearly empty nodes. 322 of 400 objects stayed at one
copy, and one node's loss took 107.

**Cause.** The primary checked a key when a copy was lost, corrupt or forgotten, and not when one was evicted alone. Only an audit
noticed, and that takes a disk's change of state.

**Fix.** An eviction that leaves an object with fewer records than were asked for has it checked. The repair takes free room, or on full nodes a byte
for each byte that puts store. It never evicts from a lent disk, where it would only leave another object short.
With no room or host for it, `status` lists no problem, since that is how a full cache is.

**Tests.** `a_copy_that_a_lent_disk_evicts_is_repaired_into_free_room`, `on_full_disks_the_repair_of_an_evicted_copy_waits_for_puts_and_is_no_problem`.

**Cost.** Once its disk is full, a lender's save with two copies writes two on the nodes in the end, as any other client's does.

**Left as it is.** A stand-in that is evicted waits for the next audit. Its object still has a record for each copy, and the disks are full.
