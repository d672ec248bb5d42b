# B158: a read of a copy in an unread part of the index could end as a miss

**Found by** the simulator, in 2 of 2,500 seeds, just after the fix of B116.

**How it showed.** A read of a held location missed while its key held the object.

**Cause.** The node answered `Absent` for a copy whose index entry it could not read. The block became readable, the client's lookup named the same copy,
and it took the earlier answer for proof. Since B116 no new mount lies between the two.

**Fix.** While part of its index is unread, a node answers `DiskFailed` for any copy that it does not hold.

**Test.** `entries_that_return_on_a_drive_that_takes_no_writes_are_served_and_reported_later`.

**Cost.** None. The read of an evicted location on such a disk still misses, by its lookup.
