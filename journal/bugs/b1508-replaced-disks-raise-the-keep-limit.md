# B1508: replaced disks raised the limit on keeps

**Found by** an independent test of the core (model-run).

**How it showed.** After two rollouts with empty disks, keeps took three quarters of the nodes, and lost copies could not be made again.

**Cause.** The quarter that keeps may take was of all disks, departed ones too.

**Fix.** For a new pin or keep, departed disks and the copies on them do not count. Pins that are there already are judged as before.

**Test.** `a_disk_that_has_been_replaced_makes_no_room_for_keeps_and_takes_none`.

**Cost.** None.
