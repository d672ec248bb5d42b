# B33: a hung drive held up more than its own objects

**Found by** an independent test of the nodes (model-run).

**How it showed.** A node that started with one drive hung served none of its other disks. After a failover, a disk whose flush hung stayed quarantined, so its keys could be neither read nor
saved, and its copies were never made again. A stall of 2.2 s cut a load to 3 of 16 blocks. Trying the fix showed one more: a node that was stopped while a read hung kept all its disks locked.

**Cause.** The start joined every opening thread. A flush that stood still counted only as slow. The scheduler took the stall for the usual time of a transfer, and refused all that waited.
Each read held the whole node.

**Fix.** A start goes on 3 s after its first disk has opened. A late disk is named, and joins when it opens. A write or a flush that has stood still for 3 s counts as failed.
The scheduler learns nothing from a transfer that a pause of its drive overlapped. A read holds only its own disk.

**Test.** `as_root_a_drive_that_hangs_at_a_start_is_named_keeps_no_other_out_and_joins_later`, `a_flush_that_stands_still_counts_as_failed_until_it_ends`,
`a_load_that_has_waited_out_a_pause_of_its_drive_is_not_cut_short`, `a_read_that_outlasts_a_stop_keeps_only_its_own_disk_locked`.

**After SIGKILL.** A thread that hung in the kernel kept all of the process's descriptors, and so its other disks' locks and its port. Each disk's I/O now runs on threads whose table of
descriptors holds only that disk. The hung disk stays locked, since a write to it may still land. The test is `as_root_a_node_that_is_killed_while_a_drive_hangs_keeps_only_that_disk`.

**Cost.** Each I/O passes to another thread and back, and a busy disk has up to twice the threads. Gets and puts (`git show 6b3d1a5:docs/figures.md`) were up to a tenth slower. Disks on tmpfs are spared that. So are kernels before 5.9, which lack `close_range` and behave as before.

**Considered.** Giving the disk threads themselves such a table. They wake the lanes through descriptors that are made later. A thread that only holds the lock would free it while writes are in flight.
