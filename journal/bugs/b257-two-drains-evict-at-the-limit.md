# Two drains at the record limit evicted other objects

**Found by.** An independent test of the fixes of eviction (model-run). It came with [B181](b181-drain-stuck-at-record-limit.md)'s fix.

**How it showed.** Two drains overlapped at `--max-records`, and 8 to 11 of 260 objects were lost, with no put and beside empty disks.

**Cause.** The copy to be replaced was looked up anew, as the first that was draining. If that was the new one, or the drain had been cancelled, none went, and the records passed the limit.

**Fix.** The order remembers which disk's copy it replaces.

**Test.** `overlapping_and_cancelled_drains_at_a_limit_neither_pass_it_nor_evict`.
