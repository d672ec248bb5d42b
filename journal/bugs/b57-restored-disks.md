# B57: a restored disk lost its space, or stopped its node

**Found by** an independent test of operations (model-run).

**How it showed.** A disk restored by a sparse copy took no puts once its file system filled. A copy of one of a node's own disks made the node exit.

**Cause.** Space was reserved only by formatting. The node could not say which of two copies was the later.

**Fix.** Once a primary has accepted a file, the node reserves its holes and copies the blocks that it shares with another file, if there is room. Of two copies, the node serves the one that was written last, and refuses only the other.

**Test.** `a_file_that_was_restored_with_holes_is_reserved_again`, and `of_a_disk_and_its_older_copy_a_node_serves_the_disk_and_its_others_too`, which replaces a test that the node exits.

For shared blocks: `as_root_a_file_that_shares_its_blocks_gets_space_of_its_own`.

**Cost.** After `cp` on XFS, the next start copies what is shared in the background, and the disk's other I/O waits for each 8 MiB.
