# B1115: a node that had once departed lost its hottest objects at a reboot

**Found by** an independent test of earlier leads (model-run).

**How it showed.** A tenant at its quota lost 155 of 200 hot objects on a rebooting node, and none of 400 that had never been read.

**Cause.** A search of the departed disks kept one that had returned, and asked only whether it was dormant.

**Fix.** Each copy is checked against the disks that have departed now.

**Test.** `a_disk_that_has_returned_does_not_go_first_at_its_next_reboot`.

**Cost.** None.
