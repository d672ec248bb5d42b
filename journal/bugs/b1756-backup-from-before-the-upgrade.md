# B1756: a whole cluster's backup from 0.4.0 passes for the original

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** Put back as new files, it served 30 of 30 removed values.

**Cause.** 0.4.0 writes no stamp, and a file with none counts as an original.

**Fix.** **Open.** Such a copy holds the same bytes as an original at its upgrade. If those counted as copies, every disk would take a new id in the upgrade, and no witness would be left to vouch.
The masters know that their folders are copies, and could refuse an unstamped witness then. That has not been built.

**Test.** None.

**Cost.** Nothing has changed.
