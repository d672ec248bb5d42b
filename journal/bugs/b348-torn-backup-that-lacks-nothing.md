# B348: a torn backup that lacked nothing cost the original its moved objects

**Found by** reading [B274](b274-torn-backup.md)'s fix, and then shown on the real programs.

**How it showed.** As B274, but the put that had caused the moves was removed before the restore. The intact original missed 136 objects.

**Cause.** A corrupt copy kept its record only on a disk that lacked some other copy.

**Fix.** So does any copy that was reinstated, by [B346](b346-undone-restore-with-two-copies.md)'s flag.

**Test.** `a_torn_backup_that_lacks_nothing_else_costs_the_original_nothing`.

**Cost.** Such a copy keeps its room until it is replaced or evicted.

**Not covered.** A backup whose index is the original's and whose bodies are older looks like the original with damaged bodies, so those copies are dropped.
