# What holds loads up when blocks are 2 to 40 MB?

**Chosen:** a block of over 4 MiB is read in ranges of 2 MiB, each of which picks its copy as it leaves the client. Any head may fall behind, if both the client's pace and each source's say that it will catch up.
With extra copies, the scale model passed at 72 requests a second on three seeds. [Where the time goes](where-the-time-goes.md) has those runs. **The target for a surge without a recompute rate is missed.**

## The problem

At 72 a second, 85 to 95% of the found bytes came on time, with the nodes' links only 60% used. Most losses were blocks of 40 MB on a node's link. Such a block needs 30% of a link to be on time,
and TCP gives it less as soon as four flows meet there. It could not use a second copy or a peer for a part, and a failure made it start over.

## The rig

The shared machine was too busy for timings: one replay there gave 31% on time. So options were compared on a virtual clock, with the real client, scheduler, list of holders and ledger of the local cache, and with fluid links.
Placement and spare copies are sketches, and it has no CPU, eviction or failover. It is at 50538627. For the old code it gives 95.6% at 45 a second and 89.9% at 60, where real runs gave 96 to 98 and 90 to 93.
With blocks of 2 MB it is several points too gloomy.

Each row is the mean of six seeds of 45 s, at 72 a second with one copy. Differences under a point are noise.

| Change, on top of the rows before | Found bytes on time | Blocks of 40 MB | Kept |
|---|---|---|---|
| None | 84.5% | 56.5% | |
| Ranges | 90.2% | 73.4% | Yes |
| A range picks its copy as it leaves the client | 89.9% | 72.0% | Yes, for slow nodes: see below |
| Each large block takes the next node of its stripe (858b9226) | 90.9% | 71.4% | No: see below |
| Any head may fall behind, judged by each source too, and with no further caution | 92.9% | 78.3% | Yes |

| One more change, to the last row | | | |
|---|---|---|---|
| Nodes serve a read up to 1 s late, in place of 0.4 | 93.6% | 80.5% | Yes. It cost 5% of the on-time bytes in a surge |
| A lone block that is far behind is given up early | 93.6% | 79.3% | No: too small a gain for another rule |
| Reads that are due get three shares of each link | 95.1% | 87.7% | Not built. It needs further lanes, or a pacer that knows the link's rate |
| Every block that has been read gets a second copy | 96.3% | 89.1% | That is the work of extra copies |
| Two copies of everything | 98.0% | 97.0% | |

On three seeds, ranges of 1 MiB were no better and those of 4 MiB two points worse. Nor did it help to refer every read to peers, to copy hot blocks sooner, to keep large blocks out of local caches, or to change the client's window.

**A slow node.** At 45 a second with two copies and one node at 12 MB/s, the rig gave 96.6% with whole blocks, 99.7% with ranges, and 99.8% when they pick their copies late. With no fault it is 99.9%.
One real run with one copy and extra copies gave 97.4%, where 0.5.0 gave 90 to 93% on other seeds.

## What was taken back

- **Stripes that widen at once for large blocks.** The unluckiest node's loss then left 74.9% of the prefixes usable, and 75% is promised. A story caught it. The real runs still had this change.
- **Reads that are not due yield to three that are** (f4ff7b5e). It gained about two points in the rig. Real runs with extra copies gave 96.4, 98.8 and 98.9% with it, and 98.0, 98.9 and 97.2% without.
  Its p99 was 5 to 10% longer each time.

## Loads without a recompute rate

Nodes already refused what could not make its timeout, but ordered reads as if every link carried 1 GB/s. On a slower link a long load's whole tail was soon overdue, and a short load waited behind it.
A long load's reads are now due over its timeout. At the client, a load of under an eighth of the mean that has a turn needs none. A story shows both, and neither was timed.

**In a surge they still lose too much.** One real run went from 60 a second to 180 and back, with `--no-recompute-rate --on-time-timeout`. On-time bytes were 2.29, 1.37 and 2.00 GB/s, so 60% where the target is 90%.
It was on time again after 6 s, where the target is 2. Only 92% were on time before the surge, so 60 a second is already past capacity for such loads. In the surge's run 43% of LRU's hits were cut short and 8% late, mostly after waits at nodes.

| In the rig, on-time GB/s | Before | In the surge |
|---|---|---|
| As it was | 2.18 | 1.97 |
| Reads are due over the timeout | 2.19 | 1.86 |
| They also expire 0.4 s after they are due | 2.15 | 2.11 |
| The timeout gives a rate, with the window but no early end | 2.24 | 1.35 |
| The timeout gives a rate, with early ends too | 2.25 | 2.53 |

What stands in the way is the meaning of a timeout. The rows that stay level end a load before its timeout. That would halve the head of a load that is simply too long for it, and fail one that could have waited out a pause.
A rule that ends it early only when other loads are the cause was not built. The rig is also more hopeful here than the real run, for a reason that was not found.

## Wrong guesses

- **That strict priority at the nodes would be enough.** With perfect priority on every link, ordering by each range's pace gained nothing over sharing. It makes all loads equally late.
  Ordering halfway to each load's end, with more patience, gave 98% on three seeds and 96% on three others. No real link offers such priority.
- **That a slow source shows in the client's pace.** Letting long heads fall behind by that alone cost 1.3 points beside a slow node. The age of the reads under way at each source won them back.

## Beside the last release

A node of 0.5.0 refuses a range by name. The client then reads the block whole, and asks that node for no range for a minute. That was tried against the real 0.5.0. A worker of 0.5.0 is not used as a peer for large blocks.
