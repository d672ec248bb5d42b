# B1805: hundreds of frozen readers starve a healthy one of their tenant

**Found by** an independent test of B1317's fix (model-run).

**How it showed.** While 480 readers with one read of 16 MiB each were frozen for 8 s, another got 3 hits of 40. It is the same without that fix.

**Cause.** Not traced. It begins below the budget for unsent chunks, so the scheduler's turns are the suspect.

**Fix.** **Open.** None has been tried.

**Test.** None.

**Cost.** Nothing has changed.
