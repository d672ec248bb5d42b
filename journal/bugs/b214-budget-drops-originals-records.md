# A wait for the write budget dropped an original's records

**Found by.** An independent test of the core (model-run).

**How it showed.** With `--write-budget`, on disks 9% full, a node was restored from a backup. The other host was then lost and the original started again, and 28 of 60 objects missed.

**Cause.** A record that its file lacks makes way for its repair on a full disk ([B155](b155-restores-in-turn-drop-originals.md)). Any reason for a repair to wait was taken for that.

**Fix.** The gate tells a lack of room from the other reasons, and only that gives up a record.

**Test.** `a_repair_that_waits_for_a_write_budget_drops_no_record_of_the_original`.
