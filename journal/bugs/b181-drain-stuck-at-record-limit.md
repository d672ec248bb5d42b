# A drain was stuck at the record limit

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** A lender saved with two copies up to `--max-records`, and its disk evicted most of its own. A node's drain then left 135 objects, beside nearly empty disks. A quota did the same.

**Cause.** A draining copy went only as surplus. So an object that was a copy short needed two new ones, and the first counted against the limit.

**Fix.** Such an object's new copy replaces the draining one, which is evicted alone once the log has the new one. That takes no room within a limit.
The missing copy is repaired afterwards, if there is free room.

**Test.** `a_drain_at_a_limit_moves_objects_whose_lent_copy_was_evicted`.

**Cost.** `status` counts the replaced copies as evicted.

**What failed.** At first the object was checked again while the old copy was still on record. That ordered a second copy, which passed the limit and evicted others.
