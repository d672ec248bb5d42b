# Extra copies

This entry is model-written. The code is `primary/copies/extras.rs`, `primary/room/eviction/extras.rs` and, in `core/eviction`, `candidates.rs` and `extra_share.rs`.

[A later trace](tracing-a-faults-losses.md) changed the share's start, which extras go, and what a disk in trouble gives.

## The problem

A prefix ends at its first gap. With one copy, 0.5.0 had 96 to 97% of an LRU's hits on time through a lost node or rack, and 90 to 93% through a slow node.
Two copies gave 98 to 99%, but halve the cache, which on the public trace costs up to 30% of the hits. Two mechanisms already made copies that nobody had asked for,
spares and shared heads, and each had its own rules for when a copy may go.

## What was built

There is one kind of extra, which the log marks as it marked spares, so no format changed.

| Question | Rule | Why |
|---|---|---|
| What earns one? | A lookup's hit, the save of a conversation's third turn or later, a shared head, a saturated disk, or a disk in trouble | Lookups reach the primary even when no read reaches the node |
| Which first? | The hits that the eviction policy expects of it | The policy already learns that for each class and age |
| When? | One at a time from each disk, while that is under 60% busy | So a cluster at its capacity makes none, but for relief |
| Which goes? | The least promising of the disk's next eight | The primary keeps no queue, so a read costs it nothing and a failover loses nothing |
| How many? | Free room, up to a fifth. In a full cache, 3% of headroom and a share | Below |

**The share.** The tracker of misses remembers when each sampled block was evicted. A miss on a block after which a tenth of the cache has been evicted would have
been a hit with a tenth more space. So the share is the most whose misses come to under 0.75% of the hits. It starts at zero, since nothing is known before the first evictions.
An extra never evicts. It takes free room, and the puts that follow win that back from extras, or within the share from objects.

**Other tenants.** A disk drops other tenants' extras, down to its headroom, before it evicts a tenant's object. Quotas that divide the disks leave no share at all.

## What they cost and cover

`cargo run --release -p kvkeep-master --example extras -- TRAFFIC BLOCKS...` replays traffic through a real master with 16 scripted nodes, with extras and without.
"Lost" is the part of the hits that one disk's absence would cut off, before anything is saved again. Copies take no time there. Each row is one run.

| Traffic | Blocks | Hits, of those without extras | Lost with a disk | The same without extras | Space at the end | Copies for each put |
|---|---|---|---|---|---|---|
| Public conversation trace | 2,000 | 98.8% | 16.0% | 16.8% | 0% | 0.03 |
| | 5,000 | 100.5% | 18.6% | 21.1% | 0% | 0.05 |
| | 10,000 | 98.8% | 17.4% | 21.3% | 0.9% | 0.06 |
| | 20,000 | 99.1% | 16.0% | 21.9% | 1.8% | 0.09 |
| | 50,000 | 99.2% | 12.0% | 22.7% | 6.6% | 0.24 |
| | 100,000 | 99.7% | 9.8% | 22.8% | 15.3% | 0.27 |
| | 200,000 | 100% | 8.3% | 22.8% | 7.6% | 0.27 |
| Mixed | 4,500 | 99.5% | 16.0% | 22.8% | 5.9% | 0.38 |
| | 9,000 | 99.2% | 7.6% | 23.2% | 14.7% | 0.48 |
| | 18,000 | 99.5% | 4.3% | 23.4% | 18.9% | 0.55 |
| | 36,000 | 99.9% | 2.2% | 23.5% | 19.0% | 0.60 |

**On real processes.** These are debug builds on a shared machine with load averages of 35 to 120, in the scale model with its blocks, disks and nodes' links halved, and 16 workers.
Each figure is the lower of the two shares in one run of 20 s at 45 requests a second. The full model on an idle machine, the brief's sizes and the cost in capacity were not measured.

| Fault | Final code | Earlier builds |
|---|---|---|
| A node is killed | 99.5% | 98.9% |
| A node is slow | 99.2% | 81.1%, when the machine was so busy that the primary changed |
| A rack is killed | 98.7% | 98.6% |
| The primary and a node are killed, and another is slow | 98.4% | |
| Every node restarts in turn | Not finished. Each node took 11 to 23 s, most of it to be covered | 98.0%, with a false change of primary |

**The primary's time.** With `reads`, the example looks up 300,000 blocks a second, and the primary makes its most extras, 5,000 a second. Over 20 s of its clock that took
3.3 and 6.4 s more CPU than without them, in a debug build on the busy machine. That is 30 to 60 µs an extra, and includes the scripted nodes, the log's storage, the policy and longer answers to lookups.
The primary's own thread was not timed apart.

## Each change by itself

On mixed traffic, each row changes one thing in the first form. A cell has the percent lost, and the copies made for each put. Without extras 23% is lost.

| | 9,000 blocks | 36,000 blocks | Verdict |
|---|---|---|---|
| First form | 9.4, 1.35 | 2.8, 0.66 | |
| Count no object as younger than a sixteenth of the records | 7.9, 0.91 | 3.4, 0.65 | Kept. Each read had displaced the extra of the one before |
| The same with a quarter | 8.2, 0.90 | 4.1, 0.60 | |
| Replace a byte for 16 that are read, and not for 4 | 8.5, 1.02 | 3.0, 0.53 | 8 was chosen |
| Replace only what is worth a quarter, and not half | 9.4, 1.33 | 2.7, 0.65 | No gain |
| Cover a conversation's saves from its second turn | 11.4, 1.76 | 2.3, 0.77 | |
| From its third | 11.1, 1.71 | 2.4, 0.75 | Alone, it only adds churn to a tight cache |
| From its third, with the least age | 8.6, 1.07 | 2.6, 0.69 | Kept. On the public trace it writes half as many copies again, to lose 8.2 in place of 8.8 |

With those, a cache of 4,500 blocks still made 1.32 copies for each put, and lost 21.5%. Long puts dropped the extras of its small disks, and reads made them again at once.
Charging every drop to the reads' allowance, and not only those that make way, brought that to 0.38 and 16.0%.

## Designs that were not built

- **A tenant buys room for extras with its own objects.** A small tenant whose objects are all hot would pay with them, on an estimate that a large one's junk had made cheap.
  And the cache's other tenants would still see their objects leave sooner.
- **Sizing from the estimate for twice the disks.** It needs a guess at the curve's shape, and that fails where the working set only just fits.
- **Deleting the rebalancing of copies.** Nothing else lets puts of several copies use a new host's room before they evict, so it stays.
- **Parity** was built later, only to be [measured](parity.md).

## Wrong guesses

- Relief could at first displace other extras without limit. With equal worths it dropped 14 of 25 and made them again at each heartbeat. It now spends the same allowance as reads.
- A copy that was in the log while its object was evicted would have stayed behind the gap. No simulator seed of 200 showed that, so a story does.

## What stands in the way

- Several tenants of like size with no quotas share only about the headroom of a full cache, since each one's evictions drop the others' extras.
- Snapshots and increments list every extra in 48 bytes, so there are at most 2^20. That is under 2% of 60 million objects. A flag in the record would lift the limit.
- In a model of a tenth of the size, [other runs](partial-faults.md) lost 2 to 6 points before their fault with extras, and not without. That was not traced.
- They add 0.3 to 0.6 of the puts' writes to the drives of a roomy cache.
- The code for copies in the master's crate grew by 280 lines, where it was to shrink.
- The primary tries at most 5,000 a second, and looks at 160,000 of the copies that lookups name.
