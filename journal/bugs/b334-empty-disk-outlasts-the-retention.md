# B334: beside a blank panel the retention forgot no disk, so removes stopped for good

**Found by** an independent test of the fixes for witnesses (model-run). The fix of [B164](b164-restart-with-every-witness-forgotten.md) caused it.

**How it showed.** Four nodes were retired. Three were forgotten, and an empty one was left to `--retention`. It was never forgotten, and the lenders that went on could remove nothing.

**Cause.** Every disk was kept while a blank panel sat, though only those with records witness anything.

**Fix.** Only those are kept.

**Test.** `the_retention_forgets_an_empty_disk_beside_a_blank_panel`, which fails without the fix. It costs nothing.
