# A drain took a tenant over its quota

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B181](b181-drain-stuck-at-record-limit.md)'s fix.

**How it showed.** During drains, `status` briefly showed 61 MB of a quota of 53.

**Cause.** The old copy of an object that was a copy short went only in an entry after the new one's, and both counted meanwhile.

**Fix.** It is dropped along with the new one's commit, for a new cause, `MovedTo`. The state machine voids that unless the named disk has a copy.

**Test.** `overlapping_and_cancelled_drains_at_a_limit_neither_pass_it_nor_evict`.

**Cost.** Log entries of version 6 may hold that cause.
