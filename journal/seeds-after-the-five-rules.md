# The simulator's failures after five rules were replaced

## The problem

The rules for [witnesses](one-panel.md), [`recover`](recover.md), [room](room.md), pins and [restored disks](restored-disks.md) were replaced together. The simulator then failed about
one seed in 1,500. Someone who had written none of that code traced the kinds below. The entries above have the others.

## The product's faults

| Seed | Message | Cause |
|---|---|---|
| `--turn-back` 11769 at 83da0701 | The audit never ends | [B520](bugs/b520-late-reply-stops-a-standby.md): a late reply stopped a standby's log for good |
| `--turn-back` 517603 at bfaf94e7 | The same | [B521](bugs/b521-election-overtakes-a-recovery.md): an election overtook a recovery, whose number later stopped every master |
| `--pins` 703034 | Pins hold more than they may | [B522](bugs/b522-put-frees-a-logged-pins-room.md), which is open: a put freed the room of a pin that was in the log |

The first guess for 11769 was `resume` and a refused clone, which end its log. Both were sound. The last status showed one master 15 entries behind.

## What still fails

B522 does, and so do two seeds of `--turn-back` in which the simulated operator gives up too soon. In 517603 it does not repeat its request, which B521's fix needs.
In 600386 at 929ca79f the master restarts after the disks have stored its number, and wins an ordinary election before it stands down. The manual says to run `recover` again,
which empties the cache. The operator does not, since the oracle has begun to follow the log again and can lose it only once.

## False alarms

Each seed passes with its correction, on a build where it failed without.

| Seeds | Message | Cause | Correction |
|---|---|---|---|
| 10346 and `--turn-back` 5506, at 83da0701 | "two entries at index" | A master that had stood down replayed its own log, after the oracle had begun to follow the recovered one | Its entries are skipped only while it lacks the recovery, does not lead, and offers neither a log's end nor a backlog to lookups. So one that could answer still fails |
| `--turn-back` 5082 and 200244 | "a recovery left the absent masters their witnesses" | The lone master won an ordinary election, and `is_forcing` is true for a moment after any | The check asks whether it has an order |
| `--pins` 500884, `--turn-back` 515107 | "these did not hit" | After a new cluster began, the operator killed the clone's host for good, though the clone was that cluster's disk | It spares a clone that has joined the new cluster |
| `--emptied` 522064 | The audit never ends | A disk stored its first fence and never answered it. So the operator thought that no disk had joined, and replaced none | It reads the disks' files |
| `--turn-back --pins` 540608 | "a put was UNAVAILABLE" | The object was 28% of the only disk in service. Dormant disks let pins hold three quarters of that, as documented | No put is expected of a disk where it fits neither beside the pins nor in a quarter |
| `--pins` 641088 | The audit never ends | An emptied master joined the cluster that had been given up. Only a late message can have had that log, though it was not seen in the trace | The operator empties it again, as the manual says |

## The counts

No failure was a wrong value or a lost object. Each row is new seeds.

| Build | Mode | Seeds | Failed |
|---|---|---|---|
| 66ec3f90 | Plain | 4,000 | 0 |
| | `--turn-back` | 3,000 | 1 |
| b7487214, with B520's fix and the first two corrections | `--emptied` | 4,000 | 1 |
| | `--pins` | 3,000 | 1 |
| | `--turn-back --pins` | 3,500 | 1 |
| | `--turn-back --lender-first` | 2,000 | 0 |
| | `--neighbour` | 500 | 0 |
| bfaf94e7 | Plain | 24,000 | 0 |
| | `--turn-back` | 24,000 | 2 |
| With the next three corrections | `--turn-back` | 8,500 | 0 |
| | `--emptied` | 4,500 | 0 |
| | `--emptied --pins` | 10,000 | 0 |
| | `--pins` | 3,500 | 1 |
| With all six | `--emptied --lender-first` | 9,000 | 0 |
| | `--pins` | 6,000 | 1 |

Every failure here is one of the seeds above.

## A last sweep

| Build | Plain | `--turn-back` |
|---|---|---|
| bfaf94e7, seeds from 500000 | 0 of 24,000 failed | 2 of 24,000, both explained above |
| 929ca79f, seeds from 600000 | 1 of 22,000 | 4 of 24,000 |

The target of 100,000 seeds in each mode was not reached. None of these failures was a wrong value. They were read only from the ends of their logs:

- Plain 616455 breaks the pins' bound, as B522 does.
- 600386 and 610978 end with masters that have stood down and wait for a second `recover`, which the simulated operator never gives.
- In 613423 the masters are split, a clone of the only witness serves the other side, and both sides reach epoch 2. The oracle then sees one generation granted
  after a higher one. It assumes that two primaries never share an epoch. The run stopped there, so it is not known whether harm would have followed.
- 612201 ends in `history_lost` that nobody answers. It was traced later, as [K51](bugs/k51-seed-ends-in-lost-history.md).

## Checks that became weaker

A review (model-run, by reading) of the changed tests found none that checks returned bytes less strictly. These are weaker, and are still to be restored:

- In `parted.rs`, a client that connected before the split may answer `UNAVAILABLE` to a remove on the old side, since it may have met the new cluster.
- `test_lmcache_hit_rate` counts the server's one read of its own note as a miss.
- `two_clusters_that_share_a_name_are_both_refused` failed once, by a race: it wanted a client to refuse both clusters before the second had answered, although most
  of its list was the first. It now demands that at once of an evenly split list. Of the other it demands our own bytes until the dispute, and none after.

## With runs, racks and digests

| Build | Mode | Failed |
|---|---|---|
| fe51fb1b, seeds from 1000000 | `--turn-back` | 1 of 10,000 |
| | `--emptied` | 0 of 3,000 |
| e741f49c, seeds from 2000000 | Plain, `--packed`, `--turn-back`, and `--pins --packed` | 0 of 4,000 each |
| | `--turn-back --packed` | 2 of 4,000 |

- In 1007579 an interrupted `recover` stopped the masters, and the simulated operator repeated it too late for the last check.
- In 2000654 prompts formed a ring of pins. The catalog refuses the link that would close one, and the oracle now does too.
- In 2001210 an open node answered a deposed primary's late request for a report, which the oracle took for a new mount's.

Two reviews (model-run, by reading) found these checks weaker than before, or missing. They are still to be mended:

- `bench fleet` and B470's script use blocks that do not pack. The engines' harness counts a run's dead blocks. No fixture has live pins of version 8.

The oracle also allows a held location to give a removed block. That stays, since [`read_into`](../docs/python.md) promises no more.

## Checks that have been restored

- `racks.rs` had been widened from 80 runs to 400 when too few copied a shared head. A plan whose prompts share one now does so in 32 of 80, and the test again wants over 10 of 80.
- A last put that pins keep out must be `UNAVAILABLE`, where any failure had passed.
- SGLang's router test had stopped checking that loaded pages are withdrawn, since the local cache protects them. Another client now reads rivals until they leave.
- A master that was left behind may replay only entries that some master had applied. One that the operator empties must never have served the second cluster.
- The reports' oracle excuses only the copies that a mount adopted, and no longer all of that mount's.
- The fuzzer's operator vouches for the masters only on the advice of `status`, which must come. Three of 5,000 scripts get there.
- A last put that keeps shut out of a quota is made again once they have ended, and then has no such excuse.
- The story that bounds a node's link runs with digests too.

`--racks --packed` failed 5 of 300 seeds with a disk that stayed stalled. The two flags each shrank the objects, so one write of 4 KiB counted as 275 MB and a slow drive's queue outlasted the run.
Shrinking only once hid that, but a review (model-run) pointed out that it changed the workload. The model now counts no piece as over 80 MiB, and the mode passes 600 seeds.
A new kind of fault had redrawn every seed by then, so those are not the same five runs. A second review finds the cap weaker too, since it shortens the longest queues.
It would be stricter to finish queued I/O when the faults stop.

## After interrupted recoveries were mended

`--racks --encrypt` 3001608 was a false alarm. The put was granted at 189 ms, and the log first named a node's second rack at 193 ms. The oracle had counted the racks at the commit,
and now counts none that was unknown at the grant. The audit of racks also makes saves that name a stored block and an absent one, and requires each pair to share a rack.

| Build | Mode | Failed |
|---|---|---|
| Shortly before bc511309, seeds from 8000000 | `--racks` | 0 of 1,000 |
| | `--emptied` | 0 of 2,000 |
| | `--turn-back` | 1 of 10,000. A primary [finished a recovery](recover.md#an-interrupted-recovery) 30 times |
| | `--turn-back --packed` | 1 of 3,000 |
| | `--turn-back --keeps` | 2 of 3,000 |
| Shortly before 5113b285, seeds from 9000000 | `--turn-back --upgrades` | 1 of 1,000 |
| | `--turn-back` | 0 of 3,000 |

- 8200667 and 8300574 were [B780](bugs/b780-second-recover-asks-another-master.md), and pass now.
- In 8402539 keeps filled a quota while the oracle could not follow the log, and it judged by its stale catalog. It now asks the primary's, and the seed passes.
- **8401314 still fails.** A last put of 5,686 bytes is refused for the pins, with one disk in service after several were replaced. That is [B752](bugs/b752-keeps-fill-the-last-disk.md).
- **9000547 failed** with "two entries at index". The absent masters go on committing beside a recovery, with only a clone of a fenced disk in reach.
  That is [the split](recover.md#what-no-rule-prevents), and the oracle follows one log. The run stops there, so it is not known whether harm would follow.

## With keeps, encryption and upgrades

Seeds from 4000000, on one build but for the last row:

| Mode | Failed |
|---|---|
| Plain | 0 of 5,000 |
| `--turn-back` | 2 of 5,000: 4000411 ("two entries at index") and 4004433 (a generation granted twice). Both follow a forced recovery, and neither has been traced |
| `--packed --keeps --encrypt` | 1 of 5,000. In 4004609 the masters are recovered beside running ones, and one generation is granted on a disk and on its clone |
| `--racks --upgrades` | 2,281 of 5,000. All but five were the simulator's: its audit of racks left one dead, and the upgrade then waited for it. 4003543 and 4004557 never had every disk open, and are not traced |
| The same, with the racks audited last | 1 of 1,000. In 4000730 a save with `beside` lies in another rack, as in two more of the row above. It is not traced |

None returned a wrong value, but each run stops at its first failure.
