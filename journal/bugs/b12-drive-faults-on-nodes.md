# B12: one drive fault cost intact objects, or a whole disk

**Found by** independent tests of the nodes and of earlier leads (model-run).

**How it showed.** Reads of half of a volume failed for 3 s, and 38 of 100 objects were gone for good. One unreadable sector in the index or a superblock, or one flipped bit in the version,
refused a disk at every start. On a running disk such a sector failed every put. A bad patch under the first two objects took the drive out of service.

**Cause.** Damage was expected as bad bytes, never as an error. The three tries of a suspect copy came back to back. The drive's samples were spread over its size, so on a nearly
empty disk they were all the same two objects. The index was changed by reading a block first. The version was believed before the checksum.

**Fix.** One reader of metadata retries by the block, and gives what stays unreadable as damage. After a failed flush, whole blocks are written from memory, which mends the sector.
A copy goes only after nine failed tries over two minutes. The samples are spread over the stored objects, and four bad ones mark the drive, which drops nothing.

**Test.** `an_unreadable_sector_costs_only_the_entries_in_its_block`, `a_flush_after_a_failed_one_writes_whole_blocks_and_keeps_their_other_entries`,
`half_of_a_drive_that_is_away_for_an_hour_marks_the_drive_and_loses_nothing`, `a_small_part_of_a_drive_that_is_away_for_a_minute_loses_nothing`,
`a_bad_patch_under_the_first_objects_costs_only_those`. Two older tests of bad sectors now wait two minutes of simulated time for the drop.

**Cost.** The key of an only copy on a bad sector is `UNAVAILABLE` for two minutes before it can be saved again.

**Left.** An outage of under a quarter of a disk's objects that lasts over two minutes can't be told from a bad patch, and costs those that were read meanwhile.
