# B115: a copy from before a disk grew cost the original's objects

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** The copy was started in the original's place at its old size. With the intact original back, 29 of 40 later objects missed.

**Cause.** The mount took the smaller size, and the rebuild dropped the records beyond its end as corrupt.

**Fix.** A smaller file is refused while a record lies beyond its end, and waits while a grant may yet become one. Given the original's size, it grows and is a restore like any other.

**Test.** `a_copy_from_before_a_disk_grew_costs_the_original_nothing`. `records_out_of_bounds_are_dropped_and_counted_and_the_rest_open` shrank a disk to make its corrupt records, and now moves the disk's start.

**Cost.** Such a copy serves nothing until it is grown, or its disk is forgotten.

**Considered.** Keeping the records beyond the end. The disk would be fuller than its size, so the first puts would evict them.
