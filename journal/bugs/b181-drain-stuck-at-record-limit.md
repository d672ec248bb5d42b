# A drain was stuck at the record limit

**Found by.** An independent test of the fixes of eviction (model-run).

**How it showed.** A lender saved with two copies up to `--max-records`, and its disk evicted most of its own. A node's drain then left 135 objects, beside nearly empty disks. A quota did the same.

**Cause.** A draining copy went only as surplus. So an object that was a copy short needed two new ones, and the first counted against the limit.

**Fix.** Such an object's new copy replaces the draining one, in the same entry of the log. That takes no room within a limit.
The missing copy is repaired afterwards, if there is free room.

**Test.** `a_drain_at_a_limit_moves_objects_whose_lent_copy_was_evicted`.

**What failed.** At first the old copy was evicted by a later entry. That made [B254](b254-drain-passes-the-quota.md) and [B257](b257-two-drains-evict-at-the-limit.md).
