# `recover`: fence the witnesses, or start a new cluster

0.6.0 removed this command: see [one id, one history](one-history.md).

## The problem

A lone master can't tell whether the others are dead or cut off. Until 6b3d1a5 `recover` let two histories share a cluster id, and judged them
when they met: three tests for a rival, the wall clocks of both sides, a list of 32 past recoveries in every message, and a proof of recent
service that each remove and some puts waited for. About 25 of the 333 files in [bugs/](bugs) are about that, and many blame an earlier fix.
Three were still open. [B28](bugs/b28-two-clusters-after-recover.md) served a removed key with no alarm,
[B387](bugs/b387-recoveries-in-turn.md) lost a later recovery's objects, and [B391](bugs/b391-removes-with-slow-witnesses.md) confirmed no remove.

## The rule

A recovery stores a higher number on a majority of the witnesses before its election. A master that finds a higher number on a node's disk stands
down. With no such majority, `--nodes-lost` makes a new, empty cluster with a new id.

A removal needs half of the witnesses, and any half meets that majority. So each removal by the absent masters was either stored before the number,
and the roll call hears of it, or is never confirmed. Nothing has to be judged afterwards.

## Options

| Question | Options | Choice |
|---|---|---|
| What is the number? | The epoch, which disks store already; a number of its own | Its own, at 12 bytes in the superblock. The absent masters raise the epoch with each election, so no epoch stays higher |
| When is it stored? | With the first fence after the election; before the election | Before. The model lets a value return if the roll call only hears the disks |
| Who repeats the order? | A timer in the master; the command | The command. The master keeps one optional number, and nothing can lapse |
| A lost log, with disks away | Trust a majority of the witnesses that it names; need every disk; store the panel on the disks | Every disk, or else a new cluster. See below |
| How does a new cluster begin? | Delete the folders; go on in the same log under a new id | The same log. Quotas and the list of masters stay, and the catalog forgets every disk as it does after lost history |
| Its disks | The operator deletes them all; any disk of the same name joins; an order moves those within reach | The order. By name alone, masters that had all been emptied by mistake would wipe every disk |
| A node's number | Believed; signed as marks are | Signed, in 40 bits of its id. The first version believed it, which would have opened [B35](bugs/b35-refused-mount-believed.md) again |
| A lender's number | Believed; ignored | It never gets one. One tenant could otherwise stop the cluster |

## What the model found

`crates/core/consensus/tests/recovery_model.rs` has up to three histories, four disks and one key. It holds in 678,491 states with two recoveries,
and in 244,166 with a change of witnesses. Each of five shortcuts lets a removed value return. The code was written first, against the plan, and the
model then found a hole in it.

- **The roll call's majority need not be the one that stored the number.** A third disk is heard, goes back to the absent masters before it has stored
  anything, and completes a removal that a fenced disk had witnessed earlier. So during a roll call a disk now mounts only once it holds the number.
- **A majority of a stale panel fences no one.** The lost history may have moved the seats. So after lost history `recover` needs every disk that its
  log knows, and `--nodes-lost` makes a new cluster even beside a majority. That is stricter than the rule as first stated, and costs no object, since the cache is emptied either way.

## What the simulator found

A quarter of the runs in which a group of masters goes back in time now part it instead: one master is recovered while the rest run on, the rest then have the disks to
themselves, and at last all meet. Its runs that lose all masters but one start a new cluster.

- A leader that had stood down before its recovery took every follower for one that gives way, and waited for a commit before it sent them a snapshot.
  With two empty followers that was a deadlock.
- An empty master took its cluster's id from the last leader that it had heard, and then founded another cluster. It now asks only the leader that it follows.
  It can't go by its log, which in a new cluster begins with the old id.
- A disk and its clone each replaced what the primary knew of the other's stored number, so during a roll call neither ever mounted. That came with the fix of the model's first finding.
- A master with an empty catalog stored a recovery that it could not sign, and died before its election. The next primary took those disks for liars, and never
  mounted them (`--turn-back` 3399). Such a master has no witnesses to fence, and now stores nothing
  (`a_recovery_that_an_empty_master_began_and_never_finished_costs_no_disk`).
- A master that is killed before it has stored a new cluster's id stays in the old one, and must be emptied like an absent one.

Without the majority, and without the standing down, the simulator fails within eight seeds each (`crates/tools/sim/tests/recover.rs`). Its oracle follows one log, so there it checks
those two steps, and that no value removed before the split returns. Removals during the split are checked by the model, and on real processes.

### The failures of `--emptied`

At 1ce9edc that mode failed 10 of 15,000 seeds, and at 6b3d1a5 it failed 3.

| Seed | Message | Cause |
|---|---|---|
| 11655 at 1ce9edc | "saved with no record" | B28's split, made by the simulator's operator. It repeated `--nodes-lost` on a master 3 ms after that had restarted, before it had heard the two that had just been recovered. Both sides led in epoch 1026, and the oracle followed one log while the other confirmed a put. The seed passes at 6b3d1a5 only because its run differs |
| 11294, before the split was landed | "did not hit" | A standby's own clocks had both been three hours ahead of the log's time, and it went on withholding objects with a time to live. With "Have a standby trust the log's time again once that comes at its pace" alone, the same run passes |
| 12015 at 6b3d1a5 | "made a second cluster unasked" | An empty master won a forced election beside one whose damaged log was empty but still knew its cluster, and drew a new id. The winner now takes a survivor's id |
| 12242 and 12576 at 6b3d1a5 | "took a disk from another cluster" | A false alarm of the oracle. The disk had stored nothing but its first fence, and then showed the superblock from before that, after damage. So it was a new disk |

### 20,000 seeds of `--turn-back`

At 6ff24334 two failed: [B1815](bugs/b1815-clock-jump-ends-a-recoverys-wait.md) and [B1816](bugs/b1816-clone-renews-the-lease.md). At f9d7c100, after their fixes and with no oracle widened, one of seeds 0 to 19,999 failed.

In seed 12246 (B1817) the last put was refused for pins, though a node's disk was open and empty. By reading, the cause is in placement: a put that prefers its writer's own lent disk
never leaves it, even if pins fill it. Nothing was lost, and no answer was wrong.

## Witnesses that the log does not know

The first version listed a third case among those that no rule prevents, and an independent test (model-run) refuted it:
[B490](bugs/b490-merge-after-the-seats-moved.md). If the lost history had given half of the seats to new disks, fencing every known disk stopped nothing.

| Option | Verdict |
|---|---|
| After any lost history, make a new cluster | Safe, but every master that returns after an ordinary recovery would have to be emptied |
| Raise the alarm when an unknown disk shows a lost mark | The two still merge, in silence until such a disk mounts |
| Store the panel on each disk | Right, and needs a field in the superblock and in each grant |
| Put a digest of the seats in each mark's signature | Chosen. It is the same, with no new stored field. The signature keeps 40 bits, as a recovery's has, and the digest takes 24 |

A panel is replaced only once most of it has stored a mark from after the change. So if the other side has left the panel that the log names, one of the fenced
disks shows a lost mark with another digest, and `recover` then offers only a new cluster. The first try refused every other digest, and so turned away a master that had died while the first
two disks were being seated. A panel of just the disks within reach now passes too, and most of those must store the number. The exception is a panel whose disks the other side's operator has forgotten as gone for good,
and which then turn up beside the stale log. They hold no such mark, so [the other side's first disk raises the alarm](bugs/b490-merge-after-the-seats-moved.md). Neither the model nor the simulator covers this rule.

## An interrupted recovery

The master that was asked stores the number on the disks, and then wins an ordinary election. If the command had ended by then, the cluster served with no problem in `status`,
`recover` said that there was nothing to recover, and the next failover stopped every master (`--turn-back` 3000588 at 0a302822, and [B521](bugs/b521-election-overtakes-a-recovery.md)).

| Option | Verdict |
|---|---|
| The primary stands down and carries out the order by itself | With a master and a disk away it would be refused, and a working cluster would have stopped with nobody watching |
| Any primary takes over a number that no master within reach has logged | Unsafe. It can't tell an abandoned number from one whose masters are cut off, or whose log has been put back |
| The primary that drew the number logs it, as a recovery that lost nothing | Chosen. Only that process could have carried it out, and it knows that it has not |

It waits until most witnesses hold that very recovery, since another master may have drawn the same number, and until no roll call, alarm or lost mark puts its log in doubt.
It costs one promotion. Until then, or if the number is more than one ahead, `status` lists `recovery_unfinished`, and `recover` acts on that.
If that master restarts first, or another wins, the masters still stand down at once and ask for `recover`.

The first version trusted the roll call alone. A log with no objects holds none, so the story's master finished before any disk had mounted. It now reads the marks that the disks have shown.

The simulated operator now runs `recover` whenever `status` asks for either reason. The oracle follows the log through that second recovery.

## What no rule prevents

**The split.** Told that the absent nodes are lost, a master sees the same whether they are dead or cut off, and must go on in the first case. The others
see only one master and some nodes gone, and must go on too. So both run.

- With a minority of the witnesses, the recovered side is another cluster, and starts empty. Neither ever serves the other's values, and a client that reaches both refuses both.
- With a majority, the other side can remove and replace nothing, unless [a witness's clone](seeds-before-0.4.0.md#the-split) runs there. Until it meets a fenced disk or a recovered master it can still read its own disks, and save keys that it holds
  no value for. Stopping that would take the witnesses' word for every get and put. When a disk on which it did so mounts on the recovered side, its mark raises `history_lost`.
  So does a mark of entries that confirmed nothing, which costs the cache for no reason. Ignoring such marks once the roll call has ended would keep the cache, and was rejected:
  a key that both sides had saved would keep the earlier value.

Both need absent masters that are running, which the manual's first step rules out.

**A starved primary** ([B44](bugs/b44-one-thread-carried-the-heartbeats.md)) sends nothing, as a frozen one does. Until it runs again the standbys' inputs are the same in both
cases, so a timeout that spares one waits as long for the other. Failing over is the safe default: the old primary can commit nothing, and no object is lost.

**A model's review** found no way around the two cases of the split or the starved primary. Each rests on a process that gets the same inputs in two
situations which call for different acts.

## Costs

- A recovery that is stored and then never carried out stops the masters until the next `recover`, which [keeps the cache](bugs/b1004-repeated-order-empties-the-cache.md).
- With one witness of two lost, and a master too, `recover` used to keep the objects hidden. It now refuses, or makes a new cluster.
- If the witnesses changed in lost history and a master is absent, the only way on is a new cluster, even if that master is dead.
- A cluster with no witnesses can go on from a minority only as a new cluster.
- `--nodes-lost` waits 10 s for late disks before it gives up a cluster.

With a majority of the witnesses, `--nodes-lost` now keeps a minority's cache, which it used to empty.

The rule was expected to save about 400 lines of `crates/core`. It saved none: 747 went, and 765 came for storing, signing and checking the number, and for the new cluster.
