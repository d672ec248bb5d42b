# A drive's short stall made the other disks evict

**Found by.** An independent test of the core (model-run).

**How it showed.** The drive with the room stalled for 2.5 s, and puts evicted a quarter of a cluster that was half full.

**Cause.** The room of a disk that was behind or stalled did not count, so the pool seemed full.

**Fix.** It counts until the disk is dormant, and puts wait for it.

**Tests.** `puts_wait_while_the_drive_that_has_the_room_stalls`.

**Cost.** If the only drive with room hangs, puts are `UNAVAILABLE` until its lease ends.
