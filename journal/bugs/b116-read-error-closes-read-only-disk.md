# B116: a read error that had passed closed a disk that later took no writes

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** One read failed and recovered. Later the drive took no writes, and the link to the primary broke once. All 20 objects were `UNAVAILABLE`. The fix of B91 brought it.

**Cause.** To be sure that the primary knew of the recovery, the node asked for a new mount, whose fence it could not store. An index block that became readable did the same.

**Fix.** After each `Open` the node tries those copies again and says so, with no new mount. The entries of a recovered index block are announced in the same way. Their report is asked for only just after a superblock has been written.

**Test.** `every_primary_learns_what_became_of_a_hidden_copy_with_no_new_mount`, which replaces a test that asserted the new mount, and `entries_that_return_on_a_drive_that_takes_no_writes_are_served_and_reported_later`.

**Cost.** Until the disk's next report, each failover or reconnection costs one read and one log command for each copy that has recovered.
