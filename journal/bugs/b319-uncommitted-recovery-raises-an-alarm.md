# B319: a recovery that never committed raised a false alarm

**Found by** the simulator, in one of 40,000 seeds with `--turn-back` (22104). It was not tried on real processes.

**How it showed.** `recover` reached a primary that had just been cut off, and then its successor. When the first returned, `history_lost` came again, and what had been saved since was lost.

**Cause.** The first had been demoted, and its log held a recovery that its clock made the later one. That was enough to pass for a master which had gone on by itself.

**Fix.** Such a master counts only once it knows that its recovery has committed. It serves nothing before that.

**Test.** `a_recovery_that_a_cut_off_primary_could_not_commit_is_no_rival`, which failed without the fix. It cost nothing.
