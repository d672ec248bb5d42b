# B157: an unused index block that one start could not read was later called damaged

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** By reading. `kvkeep check --disk` would count its 32 slots as damage once it could be read.

**Cause.** The superblock counted the unread block among the written slots, in which zeros are damage.

**Fix.** That count does not pass an unread block.

**Test.** `an_unused_index_block_that_one_start_could_not_read_is_no_damage`.

**Cost.** Meanwhile, zeros in the slots beyond that block are not taken for damage.
