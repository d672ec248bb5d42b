# B2101: a restored file threw away objects that had spares on a lent disk

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** A node's file was copied to a new drive while its hot objects had spares on a worker's disk. It opened with 8 of 12 objects. Once the worker left, the other 4 were `UNAVAILABLE`.

**Cause.** A file's copy is adopted only if its object has too few in reach. A lent spare counted as one.

**Fix.** For a node's file, only copies on nodes count. All 12 objects then stayed, with one node or three, with pins on a full disk, and with or without `forget`.

**Test.** `a_restored_file_keeps_an_object_whose_spare_is_on_a_lent_disk`.

**What failed.** The fix brought [B2162](b2162-a-moved-file-and-its-spares.md), which is open. It stays, since B2101 was worse.

**Cost.** A restored file may keep a copy that a lender has too, until that is dropped as surplus.
