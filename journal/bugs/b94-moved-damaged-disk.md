# B94: one flipped bit got a moved disk refused whole, as an older copy

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** A node was stopped within 2 s of a batch of puts, its newest index entry was damaged, and the file was moved. None of its 100 objects was served.

**Cause.** The superblock's highest generation was written lazily, so only the index knew it.

**Fix.** A flush that covers a write also writes the superblock if that has changed. A damaged disk of an earlier format, which has no such field, counts as current up to the end of its last epoch.

**Test.** `damage_to_the_newest_entry_does_not_make_a_disk_look_older`. The earlier formats' case has no test.

**Cost.** One more write of 4 KiB in those flushes whose grants carried no new mark.
