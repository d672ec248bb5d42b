# B12: one drive fault cost intact objects, or a whole disk

**Found by** independent tests of the nodes and of earlier leads (model-run).

**How it showed.** Reads of half of a volume failed for 3 s, and 38 of 100 objects were gone for good. One unreadable sector in the index or a superblock, or one flipped bit in the version,
refused a disk at every start. On a running disk such a sector failed every put. A bad patch under the first two objects took the drive out of service.

**Cause.** Damage was expected as bad bytes, never as an error. The three tries of a suspect copy came back to back. The drive's samples were spread over its size, so on a nearly
empty disk they were all the same two objects. The index was changed by reading a block first. The version was believed before the checksum.

**Fix.** One reader of metadata retries by the block. After a failed flush, whole blocks are written from memory, which mends the sector.
No read error drops anything: the log marks the copy as absent, so its key is `UNAVAILABLE` and a put replaces it. The node tries the read again for as long as it holds the copy,
and the mark goes when that works. A repair may put the new copy on the same disk.

**Test.** `an_unreadable_sector_costs_only_the_entries_in_its_block`, `a_flush_after_a_failed_one_writes_whole_blocks_and_keeps_their_other_entries`,
`whatever_part_of_a_drive_is_away_for_an_hour_just_that_is_hidden_and_it_returns`, the stories in `absent_copies.rs`, and on real processes
`objects_that_cannot_be_read_are_hidden_and_named_until_they_return_or_are_replaced`. Two tests that asserted the drop are gone. `repeated_outages_lose_no_copy` now has 100 outages.

**Cost.** Log format 5, and a look at the marks in each lookup while there are any. An only copy on a bad sector keeps its room until it is replaced or evicted, and holds up a drain.

**Went wrong.** The first fix dropped a copy after nine failed tries in two minutes, unless samples showed a wide outage. Any threshold lost some outage's objects (B91, B92).
