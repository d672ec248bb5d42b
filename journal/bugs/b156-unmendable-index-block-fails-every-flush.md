# B156: an index block that writes don't mend failed every flush

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** By reading. Once no record needed an unreadable block, the disk would take no put and store no fence.

**Cause.** The block was written afresh as part of the flush, which was repeated until it worked.

**Fix.** The trial writes the block and reads it back. Its slots are used only once that has worked.

**Test.** `an_unneeded_index_block_is_written_afresh_and_fails_no_flush_if_that_does_not_mend_it`. Its disk is mended only by the write.

**Cost.** None.
