# B1008: a drive that took no writes held a roll call open

**Found by** an independent test of the masters (model-run).

**How it showed.** After `recover`, every earlier object stayed hidden.

**Cause.** The disk could not store the recovery, so its mounts were put off, and each heartbeat began its lease again.

**Fix.** Its heartbeats count only until its first mount has come. A lost mark in such a mount now raises the alarm too. `recover` says if objects are still hidden when it ends.

**Test.** `a_drive_that_takes_no_writes_does_not_hold_up_the_roll_call_after_a_recovery`.
