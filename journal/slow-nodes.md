# Slow nodes and overload

The client's rules here were those of 9595fdd. [The node's scheduler](node-scheduler.md) replaced them.

## A slow node hides its own demand

The first rule for hot copies counted the bytes looked up: over 256 MiB a second for each copy. Callers who wait for a node
of 200 MB/s never ask for that much, and such a node still sends its heartbeats.

| Option | Verdict |
|---|---|
| A lower rate | Not built. Any fixed rate is above some sick node's, and copies needlessly on a fast one |
| The node reports that it is busy | Not built. It can't tell its own slow link from a slow reader |
| Readers report the reads that crawl | Chosen. The primary acts only on a disk that stands out, so general overload moves little |

The first version reported only reads of over 100 ms. With two copies a read leaves after 40 ms, so nothing was reported,
and puts kept going to the slow node. In one pair of 24 s runs on a busy machine, with a node slowed to 100 MB/s, 532 saves
timed out before reads that move were reported too, and 7 after.

## Earliest due first collapses

Two 8 MB blocks on nodes of 200 MB/s, asked for at twice that, with a deadline of 1 s, delivered 0.00 GB/s (4b63086). The
oldest load always got the next turn, just before its deadline. Loads that a node has not begun within 50 ms now go to the
back, and the same run delivers 0.27 GB/s of a possible 0.40. They are still late: a load waits for its whole prefix until
its deadline.

## Giving up on a node

A load with no other copy waited 0.9 s for the primary's verdict on a frozen node, and until its deadline for a slow one. The
blocks that it already had were late by then, and so was the save of what it went on to compute.

| Option | Verdict |
|---|---|
| Give up after 100 ms of silence | Not built. A busy machine pauses a healthy node for that long |
| A lag that adds up every wait that is the node's fault (d201ac4) | The best figures: p99 0.3 to 0.5 s for loads that needed a slow node, on 8 cores. But a read that is given up never clears its node, so one that is always 100 ms away would be shut out for good |
| The longest wait of one running read | Safe from that, but 0.9 to 1.6 s: most of the wait is in the queue |
| The longest wait of one read, queue included (abfc083) | Chosen. 0.3 to 1.4 s on 8 cores, and 0.2 to 0.3 s on 32 |

The lag that counts is a part of the call's timeout, because that is how a caller says what recomputing costs. The first loads
to meet a fault are still late. Giving up has a price too: the blocks behind the slow one are lost even if they would have come
soon, so on 8 cores the share rose little, and it is the load times that fell.
