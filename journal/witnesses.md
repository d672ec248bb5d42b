# What keeps a removed value from returning when history is lost

This is the design of 0.3.0. Its roll call could end on silence: [the bug](bugs/b27-removed-value-returns.md) has what took its place.

## The problem

[The rejoin rule](master-rejoin.md) survives one bad master disk. Two can lose committed entries, and so can one with a sole master
or `recover`. If a lost entry was a removal, the old value is served again, which breaks the first promise.

Version 0.2.0 had a last defence: a node that had seen a later mark refused the primary. Directed tests got old values past it in three ways.

| Way | Cause |
|---|---|
| Everything is killed at once, and two masters return with old disks | Marks were stored lazily, up to 2 s late. And a node that had missed the removal opened before the one that had seen it spoke |
| The alarm is on, and the primary pauses | Only the primary's memory knew. Standbys answered, and a local cache needs no node |
| The node that noticed stops, and the primary hands over | The same memory was all there was |

## Why no tool found them

Each kept inside the limits that the docs excused. The simulator, the model and the chaos tool spoiled one master's disk at a time,
and even counted a replaced voter as that one. Their only `recover` was from a lone survivor, which forgets every disk. So the
last defence ran in just two scripted tests, in which the node that knew was the only node.

A caveat in the docs had become a filter on the faults. Now the faults go past it, and the oracle holds the caveat: it excuses a
returned value only by naming that value's witnesses and showing that each was silent, lost or unknown.

## The options

| Option | Verdict |
|---|---|
| Empty the cache after every election that needed all voters | Safe and simple. But every power cut and every restart of a sole master would cost the whole cache |
| A removal waits until the nodes that hold the object have dropped it | It can't work while the holder is away, and a local cache still has the bytes |
| Every node witnesses every removal | 400 syncs for each batch, and the slowest sets the pace |
| **Three nodes witness, and a restart hears all disks** | Chosen. [Recovery](../docs/recovery.md#lost-history) states the rules |

These were weighed by argument. Only the last was built.

The primary asks the three nodes that have stored the most, which are those that answered first last time. An answer that has
waited 50 ms asks every node. So one slow node costs one wait, and nothing has to measure it.

## Holes in the rules as we received them

| Hole | How it was found | Closed by |
|---|---|---|
| The winner of an every-voter election dies before it has logged anything. The others have recovered by then, and elect by majority with no doubt | Reasoning. `DoubtComesLater` and `DoubtDiesWithPrimary` in the models | The doubt is one of the leader's opening entries, before the one that ends its voters' recovery |
| That entry stands where a lost removal stood, so the witness's mark seems to be in the log | Reasoning. `DoubtLengthensEpoch` | It does not count toward its epoch's length |
| A lender's word was never taken. But a put to a lent disk has no other witness of the eviction before it, and a cluster of lenders has none at all | Reasoning. `LendersAreIgnored` | It is taken for its own tenant, which could remove those keys anyway |
| A disk that the restored log does not know was let in, as having nothing to bring back. It may be the only witness | Reading the old check | Any mark that the log lacks counts |
| A commit that is sent again no longer says whether it replaced something | Reading | It waits for witnesses too |
| A new copy of a doubted object would look like a record from after the doubt | Reading | The catalog refuses it |
| A disk that has not heard of the new primary sends heartbeats and no mark, and was timed out as silent | Writing the oracle's definition of silence | Its heartbeats restart its lease |
| With two old disks the new leader can use a lost term again. A learner that holds that term's entries matches its log, skips the doubt, and is promoted | Reasoning. A scripted run of the real code fails without the cure | Such an election skips up to 2^20 terms, at random |

## The checks

`crates/core/catalog/tests/witnesses.rs` models one key, two values, and a log that may go back to any prefix. Each of its eight
shortcuts fails within 10 steps. The rules held in these bounds:

| Disks | Failovers | Rollbacks | States |
|---|---|---|---|
| A node and a lender | 1 | 1 | 769,193 |
| A node and a lender | 0 | 2 | 3,792,342 |
| Two nodes and a lender (set `DISKS`) | 1 | 1 | 34,527,954 |

It assumes that every loss of history is followed by a doubt. The consensus model checks that, with any number of bad disks:
for three masters with up to three elections or two restarts, and for five with one election (2.4 million states at most). We first
let it lose the entry by itself, and 7 GB did not reach the failure of `DoubtComesLater`. Started from the loss, it takes 1,120 states.

The simulator's first 12,000 runs with these faults failed four times, each in the harness: an operator that never forced an
election, and three old copies of a node's disk that the oracle had not been told of. A later run found a master that held the lost
history and stayed out with only a line in the log, so `status` now names it. In 2,500 runs with `--turn-back`, 83 hits were
of removed values whose witnesses were all silent, lost or unknown. So the caveat is real, with a lease of 1.2 s and one to four disks.

Switching off the mark that goes with a write went unnoticed in 400 runs, even with no removes and one node. A node's own report
drops what was evicted from it, so a return needs a second node that lost its release to a power cut. We gave up waiting for that,
and the oracle now checks the step itself: a disk must show every mark that it was trusted with.

With the doubt and the logged alarm switched off, the process tests get removed values back, and so did a minute of
`kvkeep chaos --turn-back`, four times. Its 8 s run in the test suite is too short to. Our first test of `recover` passed with the
doubt switched off, because its witness was up from the start. It now starts late.

## What it costs

- A remove, a replacement or a purge waits for one more round trip and one sync on three nodes. Concurrent ones share them.
- A sync that covers writes also writes the 4 KiB superblock. There is no further sync.
- A grant is 8 bytes longer, and a lookup tests two lengths for each copy.
- With no node up, a remove is `UNAVAILABLE`.
- After all masters restart, one dormant disk withholds the old objects for a lease. One of two voters restarting counts as that too.

None of these was timed by itself.

## Purges

A purge did nothing for a tenant that the catalog did not know, so it now enrols the tenant first. Local caches name objects by a
digest, and their free pages hold anyone's bytes. So a purge empties the whole folder, and other tenants that share it fetch their
copies again. Tagging each name with its tenant would spare them, at the price of a new format for the folder.

## What is left

- A put that replaces a value can be read before it is acknowledged. If history is lost back to just that moment, the older value
  returns, though a reader has seen the newer. No client was told that the older was gone.
- A load whose lookup came before a purge can write its block to the local cache just after the folder was emptied. It is never served.
- A master that holds the lost history, and was only a learner in the restored log, stays out until its folder is emptied.
  `status` names it. `recover` could have it overwritten by a snapshot, as a forced election does.
