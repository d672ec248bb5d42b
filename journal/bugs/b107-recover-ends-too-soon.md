# B107: `recover` could succeed and leave the alarm on

**Found by** `one_backup_can_be_restored_again_and_again`, which failed about one run in fifty on a busy machine.

**How it showed.** After a backup had been restored for the third time, `recover` exited 0, and `history_lost` was back a moment later.

**Cause.** The alarm is logged as soon as a disk shows its mark, but the primary notes that mark's epoch only after a round of the log, and only in memory. A recovery in between, or after
a restart with the node down, leapt too short a way. The command ended before the disk had tried again.

**Fix.** The command waits until the nodes' disks have opened, and recovers again if one of them raises the alarm.

**Test.** `a_recovery_outlasts_a_disk_that_shows_its_mark_late`.

**Cost.** With a node down whose disk raised the alarm, the command waits out its timeout. If that node comes later, `recover` may be needed again.
