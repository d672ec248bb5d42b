# B118: unreadable objects kept an intact one hidden

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** Beside 500 objects on a bad patch, one whose read had failed for half a second was still `UNAVAILABLE` after 60 s.

**Cause.** Failed reads were retried in turn, with a second's rest after each that failed again.

**Fix.** A new suspect gets four trials ahead of the older ones. The rest is only twenty times what the failure took, and the second's gap applies to each suspect alone.

**Test.** `many_bad_copies_keep_no_good_one_hidden_for_long`.

**Cost.** A drive that fails quickly sees more failed reads, still within a twentieth of its time. On one that is slow to give up, an old suspect still waits for its turn.
