# B750: a disk that `recover` had reached raised `history_lost` afterwards

**Found by** the simulator, with `--turn-back --replay 3001242` at 0a302822. It came with [B490](b490-merge-after-the-seats-moved.md)'s second fix, and was never released.

**How it showed.** Two masters were recovered without the third, and saved new objects. A disk that had taken part then mounted and raised the alarm.
The new objects were hidden, and the second `recover` that the alarm asks for would have dropped them.

**Cause.** Such a recovery forgives only the marks that its disks have shown. The master that won the election listed the disks that it heard itself.
It had just started, and that disk had spoken only to the master that took the order.

**Fix.** The master that takes the order sends those marks to the others ahead of it, and keeps them too. They count for that recovery alone.
If the message is lost, or the winner restarts before it logs them, the alarm still errs on the safe side.

Forgiving everything in a new cluster would have mended this seed, but not an ordinary recovery.

**Test.** With the fix on 0a302822, the seed takes the same course, and the disk mounts with no alarm.
`a_recovery_forgives_what_a_disk_showed_to_the_master_that_lost_its_election_and_nothing_later` runs three real masters, and fails if the marks are not passed on.

**A review** (model-run, not by the author) found no mark that this forgives and B490's rule must not. Each was on a disk before the order, and so before the cache was emptied.
The master that took the order would have logged the same ones had it won, and their signatures are checked as the entry is applied.
It found one fault on the safe side: late word of an earlier attempt replaced the marks of a later one. They are now kept for each recovery.
