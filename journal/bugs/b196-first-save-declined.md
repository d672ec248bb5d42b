# B196: a lender's first long save was declined while its disk mounted

**Found by** reading the fixes of eviction.

**How it showed.** In a test of the master only. Blocks that lay further down their chain than the nodes could hold were `DECLINED`, though the writer's own disk had room.

**Cause.** A disk that was not yet in the log, or was dormant, did not count toward the chain's room. That check came before the wait for the mount.

**Fix.** No block is declined for its depth while the writer's disk is mounting.

**Test.** `a_long_save_waits_for_its_lenders_first_mount_and_is_not_declined`.

**Cost.** None.
