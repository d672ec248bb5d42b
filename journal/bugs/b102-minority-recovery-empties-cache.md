# B102: `recover` from a minority emptied the cache without need

**Found by** a review of the promises (model-written), as D4 and D5 of B45.

**How it showed.** Two of three masters were lost. The third had every commit, as it must if they go one after the other, and every node was up. After `recover` all objects missed.

**Cause.** A forced election counted as lossless only if it had a majority's folders. Otherwise every disk was forgotten, and the witnesses were not asked.

**Fix.** Once no rival is possible, the log is no worse than a restored folder, and the roll call judges it. A later mark raises the alarm, which the command answers by emptying the cache.
With `--nodes-lost` the other masters may go on removing objects, and a log that names no witnesses would end its roll call on silence, so both keep the old rule.

**Tests.** `a_lone_master_that_has_every_commit_recovers_with_every_object`, and its opposite, `a_lone_master_that_missed_a_removal_recovers_without_its_value`. When the simulator turns the masters back, it
now also loses all but one. 4,000 such seeds passed, in which 405 such orders were taken. The model of the witnesses sees only a restored log, which this is.

Two tests changed with the rule. `a_lone_master_goes_on_only_if_all_nodes_are_near_and_know_no_primary` expects hits. The tests of moved folders pass `--nodes-lost`, so that the folders still decide.

**Cost.** Such a recovery now shares the roll call's one exception, witnesses that were rolled back too. With witnesses away, earlier objects stay hidden where they used to miss.

**Guessed wrongly.** The simulator's first new scene could leave only an emptied master, which makes a new cluster (seed 2482 with `--turn-back`). The scene now leaves that case out.
