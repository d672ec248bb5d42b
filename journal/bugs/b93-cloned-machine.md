# B93: a cloned machine cost the objects that the original had saved since

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** A clone with the same label and path started while the original paused for 15 s, or for 5 s across a handover. All 20 later objects missed, also with the original back.

**Cause.** A missing link passed for the end of the original's process, so the clone passed for a restore, which dropped the records that it lacked.

**Fix.** No report drops a record any more (B11), so the objects return with the original. An older copy at a new address also waits until the original's lease has run out.

**Test.** `an_older_copy_is_refused_unless_it_stands_in_the_originals_place` and `what_an_older_copy_lacks_returns_with_the_original`.

**Cost.** A restore at a new address waits up to a lease.

**After a longer pause** the clone took over, the original stopped, and the later objects missed until an operator swapped the two. The original now lingers, serving only nodes' reads,
while the clone copies from it what it lacks. One that is started again does the same. So what either of them saved hits. The test is
`an_original_that_returns_after_a_clone_has_taken_over_hands_it_what_it_lacks`.

Those objects miss while the original is away, as after any restore. That fix brought B270, and left B271, B197 and B349.

**Considered.** Refusing every older copy at a new address. A pod or a lender, which has a new one at each start, could then never be restored. Nothing tells those from a clone.
Giving the disk back to the original, which would lose what the clone had saved instead.
