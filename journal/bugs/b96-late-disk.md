# B96: a disk that opened late lost to its older copy, and the node exited

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** A node was given a disk and an older copy. The disk opened 3 s after the copy, which the primary had refused by then, and neither was served.

**Cause.** A late disk was refused as a duplicate of whichever had opened first.

**Fix.** The one that was written last is served, whenever it opens. A disk that is locked at the start is now tried again too, which ends a lead: a successor
never took back a disk whose drive had hung at SIGTERM.

**Test.** `a_disk_that_is_locked_at_the_start_joins_once_it_is_free_and_displaces_its_older_copy`.

**Cost.** If two nodes are given one file by mistake, the second takes it when the first stops.
