# B290: `drain` gave up on a deleted disk that was about to open

**Found by** `a_deleted_disk_is_named_takes_no_puts_and_can_be_drained`, which failed once on a loaded machine (model-run).

**How it showed.** Just after a failover, `drain` exited 1 and advised giving up the disk's objects with `forget`. They could all have been moved.

**Cause.** The command took one `status` in which a disk took no writes and was in quarantine for proof that it can't open. A deleted disk does open, a moment later.

**Fix.** It gives up on such a disk only after 5 s of quarantine.

**Test.** `the_drain_of_a_deleted_disk_outlasts_its_reopening_after_each_handover`. It is a race: 1 run of 10 failed without the fix, and none of 80 with it.

**Cost.** For a drive that really takes no writes, the error comes 5 s later.
