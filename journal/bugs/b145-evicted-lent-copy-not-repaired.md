# A copy that a lent disk evicted was never repaired

**Found by.** An independent test of the core (model-run).

**How it showed.** A lender saved with two copies until its disk was full, beside nearly empty nodes. 322 of 400 objects stayed at one
copy, and one node's loss took 107.

**Cause.** The primary checked a key when a copy was lost, corrupt or forgotten, and not when one was evicted alone. Only an audit
noticed, and that takes a disk's change of state.

**Fix.** An eviction that leaves an object with fewer records than were asked for has it checked. The repair takes free room only.
With no room or host for it, `status` lists no problem, since that is how a full cache is.

**Tests.** `a_copy_that_an_earlier_release_evicted_is_repaired_into_free_room`, `on_full_disks_the_repair_of_an_evicted_copy_is_left_undone_and_is_no_problem`,
`copies_that_an_earlier_release_evicted_are_made_again_in_a_full_cache_only_as_puts_come`.

**Cost.** Once its disk is full, a lender's save with two copies writes two on the nodes in the end, as any other client's does. Once the whole
cache or the quota is full, its older objects have one copy, and miss if that node is lost.

**The rule that eviction never starts a repair.** This departs from its letter. Its point is that the two must not feed each other, and that holds: this repair
never evicts, and takes none of the room that eviction frees for puts. It needs a disk with over 5% free, and leaves a sixteenth of the quota and a 32nd of the record limit.
The first fix broke the rule. On full disks it evicted a byte for each that puts stored, and at a quota it filled the headroom ([B213](b213-repair-takes-back-a-quotas-room.md)).

**Left as it is.** Room that appears later is used at the next audit. A stand-in that is evicted waits for the next audit. Its object still has a record for each copy, and the disks are full.
