# B386: a file that had handed over its objects advised forgetting them

**Found by** an independent test of [B353](b353-original-refused-as-older.md)'s fix (model-run), as a lead, and then shown on the real programs.

**How it showed.** An original started beside its restored copy, and handed it what it lacked. It then stopped with "start the original, or if that is gone, put this copy in its place, or `kvkeep forget` the disk". Either would have cost objects.

**Cause.** The message took the refused file for the copy, and did not say what `forget` costs.

**Fix.** It says to use the file that has saved objects since, that the rest is only for when that is gone for good, and that `forget` drops all the disk's objects.

**Test.** `an_original_that_starts_beside_a_silent_restored_copy_hands_it_what_it_lacks` reads the message, and fails without the fix. It costs nothing.
