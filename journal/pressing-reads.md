# Who gets a link that several loads want?

This entry is model-written.

**Chosen:** a block that the named peers had evicted is protected in its next reader's cache. That moves about three bytes in a hundred off the nodes' links.
Four lanes for each *pressing* read, which is one that is due within 200 ms, gained more in the rig. They were [taken back](surges.md#more-lanes-collapse), since they collapse in a surge.

**The aim of 85 requests a second with blocks of 2 to 40 MB is missed,** and no gain in capacity is shown on real processes. [What stands in the way](#what-stands-in-the-way) is that hot large blocks have one copy.

## The problem

At 85 a second the tenant with blocks of 2 MB had 98% on time, and the one with 40 MB about 75%. TCP shares a link by the connection. A load of small blocks has four to seven sources,
and runs far ahead of its time. A large block has one, and gets a fraction of the same links. Three tenants' clients share each worker's link, and know nothing of each other.

Local and peers' caches also gave only 43% of the bytes. One ideal cache of their whole size would hit 62% by recency, and 70% by recency and frequency.
A block stays on probation for a third of a second, so it was usually gone before the read that would have protected it.

## In the rig

This is the rig of [ranged reads](ranged-reads.md#the-rig), with the real client and scheduler on fluid links. Differences under a point are noise.

| Each row adds to the one before | At 85, with extras: six seeds | Blocks of 40 MB | At 80, with none: three seeds | Blocks of 40 MB |
|---|---|---|---|---|
| None | 90.2% | 75.7% | 86.5% | 66.6% |
| Four lanes for a pressing read | 94.7%* | 88.4%* | 91.9%† | 80.9%† |
| Reused blocks are protected | 95.4%*, and 94.6% as built | 90.6%*, 89.3% | 93.1%† | 83.3%† |

\* With the rig's own weights, which follow each read at once and need no lane to be earned. † With short heads risked, as below, and with [early ends](surges.md).

There, protecting reused blocks raises the peers' part of the bytes by five points, and lowers the local cache's by one.

| Tried beside some of those | Result |
|---|---|
| A lane for each read under way | 91.9% against 90.2% |
| Lanes in proportion to the rate that a load still needs | 93.4%, where the simple threshold gave 93.9% |
| Pressing only once it is due | 92.9% against 95.1%. At 250 ms before, 96.0% |
| Eight lanes, or two steps | Up to half a point |
| Judging that only as reads begin and end | 93.9% against 94.6%. A stuck read has no such event, so each tick judges too |
| Strict priority by due time on every link | 92.6% against 95.1%. Every load then runs at the edge, and is cut at its first delay |
| Never cutting a head | 94.2% against 95.6% |
| Risking a short head on a lesser chance | 95.6% against 94.6%, but a tenth fewer bytes on time in a surge, both here and on real processes. Taken back |
| The node counts reads, and only blocks with two or three are protected | No better than the peers' own answer, which needs no new message |
| Large blocks or saves stay out of local caches; nodes always refer; a read stays with a busy peer | No gain |
| One order for all tenants at a node; each large block on the next node | About half a point each. The second still breaks the usable share, and no placement that keeps both was built |
| Extras made until a link is 90% used, or only for relief | 94.6% and 95.7%, against 95.1%. Their copying takes 9 points of the nodes' links here, and about 7 on real processes |

The switches are in the commits from 9d8d21d3 to 326a0514.

## On real processes

These are single runs of 20 s at 85 a second through a killed primary, in percent of the found bytes, on a virtual machine of 32 threads that ran nothing else. They predate the work on extras' share.
The replays used 17 to 21 cores, and the machine waited 432 s for its host over the first seed's runs, and 77 s over the second's.

| Seed | Neither | Lanes† | Protecting | Both† |
|---|---|---|---|---|
| 21 | 86.3 | 87.2 | 85.8 | 91.9 |
| 22 | 66.3 | 80.5 | 86.1 | 81.2 |
| From peers, and from the local cache: 21 | 27, 6 | 28, 6 | 33, 4 | 31, 4 |
| 22 | 30, 5 | 35, 5 | 38, 3 | 38, 3 |

On a busy machine, with 15 s of seed 11, the old rules gave 92.8, 93.4 and 86.0%, and the new ones† 90.4 and 90.6%. So one seed varies by seven points, with where its hot blocks happen to lie.
The two together won two comparisons, and were level in the third. Protecting alone, which is what remains, was level on one seed and ahead on the other, whose first run was probably starved.

## What stands in the way

**Hot large blocks have one copy.** A trace of every load in three runs on the busy machine, one of them after the work on extras' share, had no second copy for 98 to 100% of the bytes asked of 40 MB blocks, though some were loaded 26 times in 15 s from a saturated node.
Such a block fails for every reader, so no peer comes to hold it either. The rig has room for any extra, which is why it is more hopeful.

By the code, room is the cause. With three tenants a full disk keeps 3% for extras, which is 50 MB in the model. A block takes 28 MB of that, and the next large put drops it before it evicts anything.
A disk of 8 TB keeps 240 GB. The cure for small disks is to let a hot extra outlast cold objects, which was not built.

**With blocks of 2 MB,** one run at 100 a second on that virtual machine had 79% on time, with the nodes' links 70% used and 22.6 of its 32 threads busy.
It had the further lanes, and the old rules were not run beside it, so it does not say whether CPU is the limit.
A profile of a small, save-heavy replay is flat: 38% is the kernel, 14% the replay's own making and checking of bodies, 10% the codec and 9% AES. No function has over 8%.

## Wrong guesses

- **That the rig's extras were like the real ones.** Its total matched the real runs, but for other reasons. The trace should have come first.
- **That the best schedule is the earliest due first.** Weights leave the early loads some slack, and do better.
- **That a lane is only a weight.** It is also half a megabyte of socket that no scheduler can take back, which fluid links do not have.
