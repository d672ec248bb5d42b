# B490: `recover` on a stale log merged in silence with masters that had new witnesses

**Found by** the author of [the rule](../recover.md), as a limit, and shown on real processes by an independent test (model-run). It was never released.

**How it shows.** One master of three misses the arrival of three new nodes, which take half of the seats. It is recovered with the three old nodes while the others run beyond a
partition, and saves ten keys. The other side then removes those keys and saves new values, and all of that is confirmed. When the two meet, all ten removed values were served, and `status` listed no problem.

**Cause.** After lost history `recover` fenced every disk that its log knew, and took that for enough.

**Fix.** Each mark says who were the witnesses. If a disk shows a lost mark with other witnesses, and a master is absent, `recover` refuses, or with `--nodes-lost` makes a new cluster.

**Test.** `masters_that_have_moved_the_seats_to_unknown_disks_are_never_merged_with`.
