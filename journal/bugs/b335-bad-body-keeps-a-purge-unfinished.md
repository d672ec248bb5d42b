# B335: a second bad sector kept a disk `purge_unfinished`

**Found by** an independent test of [B331](b331-purge-spares-a-restored-disks-bytes.md)'s fix (model-run), which caused it.

**How it showed.** A drive had a bad sector in its index, and another in an unrelated object's body. After a purge it stayed `purge_unfinished`, though all that the index block listed had been removed.

**Cause.** An erasure counted only in part if it was given any range to spare, even that of a copy which the node lists. And the primary kept giving its first list of ranges until no copy was unreadable.

**Fix.** The erasure is whole if each of those ranges belongs to a listed copy that is not purged. After one that was done in part, the primary makes the list again when the unreadable copies change.

**Tests.** `a_listed_copy_that_cannot_be_read_keeps_no_erasure_from_ending`, `a_purge_that_is_done_in_part_stops_sparing_the_ranges_that_no_record_needs`.

**Cost.** For a disk in that state, a scan of its records at each such change, four times a second at most.
