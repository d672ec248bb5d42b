# B490: `recover` on a stale log merged in silence with masters that had new witnesses

**Found by** the author of [the rule](../recover.md), as a limit, and shown on real processes by an independent test (model-run). It was never released.

**How it shows.** One master of three misses the arrival of three new nodes, which take half of the seats. It is recovered with the three old nodes while the others run beyond a
partition, and saves ten keys. The other side then removes those keys and saves new values, and all of that is confirmed. When the two meet, all ten removed values were served, and `status` listed no problem.

**Cause.** After lost history `recover` fenced every disk that its log knew, and took that for enough.

**Fix.** Each mark says who were the witnesses. If a disk shows a lost mark with other witnesses, and a master is absent, `recover` refuses, or with `--nodes-lost` makes a new cluster.

**Test.** `masters_that_have_moved_the_seats_to_unknown_disks_are_never_merged_with`.

**Still open.** If the other side's operator has forgotten the old witnesses, they hold no mark of the change. `tests/known_bugs/disks/recover_beside_forgotten_witnesses.py` shows that on real processes:
five of five removed values are served after the sides meet, and `status` lists no problem.

No rule prevents the split itself. The stale master and its disks see just what they would if the others were dead, and the others went on by their operator's word. So even with
the others stopped, a recovery that finds no lost history serves what they had removed (three of three keys in a trial). Their first disk to mount then raises `history_lost`.

The silence could be prevented. It needs a recovery that did find lost history, since that accepts every mark of an earlier epoch. The log could keep the digests of the seats that the recovery
fenced, and raise the alarm for a lost mark with any other. That was not built. It takes a new field in the log and the snapshot, and must spare the late disks of a recovery with every master in reach, which fences none.
