# B117: a purge missed an original that an older copy had displaced

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** `purge` exited 0 while the copy was mounted. The original then served again, with all 10 of the tenant's bodies in it.

**Cause.** Only the catalog knew how far a disk had been erased, and took that to hold for any file with its id.

**Fix.** The superblock holds it too, and each mount names it. If the file is behind, the primary logs `ErasedOnly`, and the disk is erased like any that was away.

**Test.** `a_file_that_was_displaced_during_a_purge_is_erased_when_it_returns` and `a_mount_says_how_far_its_own_file_has_been_erased`.

**Cost.** The disk format is version 4. In a cluster that has ever purged, each disk of an earlier format erases its free space once more.
