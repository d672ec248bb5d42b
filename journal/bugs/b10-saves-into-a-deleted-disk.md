# B10: a node confirmed saves that were not durable

**Found by** an independent test of faults that users of other stores have reported, and a review of the code (both model-run).

**How it showed.** Puts were `SAVED` into a disk file that had been deleted, and `status` listed no problem. By reading, four more things could be lost or fail.

**Cause.** Writes and syncs of an unlinked file succeed. A failed flush forgot the slots that it had taken. A start took the superblock that it read for durable, and overwrote the other.
A kill could skip the sync of a new file's folder for good. Direct I/O was assumed to need no more than 4 KiB of alignment.

**Fix.** Each flush ends by checking the file's links and length, and fails if it was deleted or cut short. The disk then serves reads, so it can be drained, and is named.
A failed flush's index blocks are written again from memory. The first flush syncs before it writes. Every start drops the file's cached pages and syncs its folder.
A device with larger sectors goes through the page cache.

**Test.** `no_write_is_confirmed_into_a_file_that_was_deleted_or_cut_short`, `a_deleted_disk_is_named_takes_no_puts_and_can_be_drained`,
`what_a_failed_flush_would_have_cleared_is_cleared_by_the_next`, `a_power_cut_after_a_kill_in_mid_flush_leaves_a_recent_superblock`,
`as_root_a_device_whose_sectors_are_larger_than_a_block_works`. The folder's sync and the dropped pages have no test.

**Cost.** One `fstat` for each flush, two syncs at a start, and 8 bytes of memory for each used slot.
