# B490: `recover` on a stale log merged in silence with masters that had new witnesses

**Found by** the author of [the rule](../recover.md), as a limit, and shown on real processes by an independent test (model-run). It was never released.

**How it shows.** One master of three misses the arrival of three new nodes, which take half of the seats. It is recovered with the three old nodes while the others run beyond a
partition, and saves ten keys. The other side then removes those keys and saves new values, and all of that is confirmed. When the two meet, all ten removed values were served, and `status` listed no problem.

**Cause.** After lost history `recover` fenced every disk that its log knew, and took that for enough.

**Fix.** Each mark says who were the witnesses. If a disk shows a lost mark with other witnesses, and a master is absent, `recover` refuses, or with `--nodes-lost` makes a new cluster.

**Test.** `masters_that_have_moved_the_seats_to_unknown_disks_are_never_merged_with`.

**A second case.** If the other side's operator has forgotten the old witnesses, they hold no mark of the change. On real processes,
five of five removed values were served after the sides met, and `status` listed no problem.

No rule prevents the split itself. The stale master and its disks see just what they would if the others were dead, and the others went on by their operator's word. So even with
the others stopped, a recovery that finds no lost history serves what they had removed (three of three keys in a trial). Their first disk to mount then raises `history_lost`.

The silence came from a recovery that did find lost history, since that forgave every mark of an earlier epoch, even one that was made afterwards.

| Option | Verdict, by reading |
|---|---|
| Lost history with a master absent always makes a new cluster | It needs no state. But when a dead master's machine reboots, every client that reaches both refuses both. That turns a likely event into an outage |
| Log the digests of the seats that were fenced | It misses absent masters that save new keys on an unknown disk which holds no seat |
| Log the ids of the disks that were fenced | A backup of one of them takes a new id, and would raise a false alarm long after |
| Log the marks of those disks, and forgive no later lost mark | Chosen. It keeps 12 bytes for each recovery |

Only lost marks set that limit. The recovered side may already have had an epoch of its own, whose marks would forgive too much. They are sorted out when the
entry is applied, since the master that proposes it may not have applied its whole log. A recovery with every master within reach forgives everything, as before.

**Cost.** If the absent masters are really dead, and a disk out of reach saw more than any within reach, its return costs a second `recover`. That takes a disk that
the log did not know, since `recover` waits for the others.

**Tests.** `a_disk_that_went_on_beside_a_recovery_after_lost_history_raises_the_alarm`, and `a_recovery_without_some_masters_forgives_only_what_its_disks_saw` through a snapshot.

## A panel that leaves without its own marks

An independent test of the documented limits (model-run) needed no `forget`. A sole node booted once without its drive while a master was away, and the new file took the seat.

**Fix.** Such a panel leaves only once every member has stored its replacement. A roll call on any member then needs the new witnesses too.

**Test.** `a_replaced_witness_keeps_its_seat_until_every_master_has_stored_that`. The model fails without the rule.

**Cost.** With a master away and most witnesses replaced, removes are `UNAVAILABLE` until it returns or is removed. `status` says so.

**What no rule closes.** A backup, or a removed master's folder, is recovered beside the old files alone. Neither was running when the seats moved, so both hold the same bytes
as if everything had been lost just then, when the values must be served. Only a `recover` that never keeps a minority's or a backup's cache would be safe in both.
`tests/known_bugs/limits/b490_stale_master_and_old_disk.py` of 0.5.0 shows it. Only a [client that has run throughout](k07-everything-put-back.md) could know better.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `recover`, and a copied folder counts as a damaged one. With drive snapshots it is the limit in [K7](k07-everything-put-back.md). Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_removed_master_beside_a_replaced_witness` and `copy_beside_a_replaced_witness`. Its script stops at the refused `recover`, and has been deleted.
