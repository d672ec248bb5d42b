# B99: one get of a slow bad sector stopped the disk's puts for 7 s in every 22

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** Puts with a deadline of 1 s were still failing after 120 s.

**Cause.** The read was tried again inside the flush, and a drive can take seconds to give up on a sector.

**Fix.** Trials have a thread of their own. After one fails, the drive rests twenty times as long as that took.

**Test.** `a_slow_bad_sector_holds_up_no_write_and_takes_little_of_the_drives_time`. In the first script, puts now fail only in the first 12 s, while the get's own read and one trial hold the drive.

**Cost.** One thread for each disk. A drive that serves nothing else during a retry still pauses for it, every few minutes, until the object is replaced or evicted.

**Went wrong.** The first version no longer retried a failed flush unless something else was waiting, since the trial had been what asked for it.
