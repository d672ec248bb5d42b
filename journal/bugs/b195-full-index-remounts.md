# B195: a disk with a full index could close itself for good

**Found by** reading the fixes of the disks.

**How it showed.** In a test of the node's logic only. A disk whose index was full mounted again at once, to have its unreleased copies dropped.

**Cause.** A new mount serves nothing until its fence is stored, so on a drive that took no writes every object would be out of reach.

**Fix.** It waits until a superblock has been written, as the other cause of such a mount did already.

**Test.** `an_index_full_of_unreleased_copies_asks_to_report_again`, with a drive that fails writes and with one that never does. It fails if the disk mounts at once.

**Cost.** One flush.
