# B98: another cluster's sparse disk was filled

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** It had all its space allocated, and its time changed, before it was refused.

**Cause.** Holes were reserved as the file was opened, before any master was asked.

**Fix.** They are reserved once a primary has accepted the disk.

**Test.** `a_file_that_was_restored_with_holes_is_reserved_again` now also checks that a start alone changes nothing.

**Cost.** The first puts may come a moment before the space is reserved.
