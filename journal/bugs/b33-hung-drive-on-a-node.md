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

**Left.** A process that is killed outright while a thread hangs in the kernel keeps all its descriptors, and so its locks and its port, until that thread returns.
Threads share their descriptors, so a fix would take a process, or a table of descriptors, for each drive. None was tried. A successor that has any free disk takes the others as they come free.
Script: `killed_node_keeps_its_disks.py`.
