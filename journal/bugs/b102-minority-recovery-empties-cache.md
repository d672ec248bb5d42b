# B102: `recover` from a minority empties the cache without need

**Found by** a review of the promises (model-written), as D4 and D5 of B45.

**How it shows.** Two of three masters are lost on an idle cluster. The third has every commit, and every node is up. After `recover` all objects miss (`minority_recovery_empties_cache.py`).

**Cause.** A forced election counts as lossless only if it has a majority's folders (`hold_every_commit`). Otherwise every disk is forgotten, and the witnesses are not asked.

**Not fixed, and not tried.** By reading, the roll call could judge this log as it judges a restored folder, if every disk in service has said that it has no primary. A later mark would raise the alarm, and `recover`
already answers that by emptying the cache. No counterexample is known. Under load the survivor usually lacks the last commits, and the cache would be emptied as now.

It must not apply with `--nodes-lost`, where the other masters may go on removing objects. The model of the witnesses has no forced recovery, and the simulator's oracle expects each from a minority to forget
every disk, so both must learn the case before the rule can be trusted.
