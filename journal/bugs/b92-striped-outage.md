# B92: with one of four legs away for 150 s, the drive passed for good and its objects were dropped

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** None of 40 objects could be read, `status` listed no problem, and all 40 were dropped.

**Cause.** Samples had to tell an outage from a bad patch, since only the second allowed a drop. With one leg of four away, about one sample in 16 failed, and it took four.

**Fix.** The rule of B12: nothing is dropped for a read error, so the two need not be told apart. `status` says `objects_unreadable`. A disk is down only if no sample can be read,
nor its last block. That also ends a lead: a bad patch under four samples kept a disk down for good.

**Test.** `whatever_part_of_a_drive_is_away_for_an_hour_just_that_is_hidden_and_it_returns`, which replaces three tests of the threshold.

**Cost.** A disk with part of its volume away stays in service. Each of its objects is hidden, and repaired, only once a read of it has failed.
