# B850: loads that began late made all loads late

**Found by** a sweep of agents' traffic past capacity. At quarter size on an idle machine, 0.50 GB/s came on time at 110 requests a second and 0.26 at 225, with the nodes' links 99% full.

**Cause.** A load [may fall behind only if it will catch up](../catching-up.md). That was asked only of a load with a head that was on time. One whose first read came late had "nothing to lose", and ran to its end.
Nodes serve the earliest due first, so its overdue reads went ahead of the next load's first read, which then came late too. Small blocks probably fall into this sooner because a first run is due hardly later than the fixed 100 ms.

## Where the bytes went

The machine was very busy, so the setup was small: one node and four workers on links of 500 Mbit/s, a recompute rate of 25 MB/s, 25 `long-agent` sessions, blocks of 6,450 bytes and no local caches.
These are counts in the clients, in MB, over 8 s at 36 requests a second. The node's link was 98 to 99% full.

| | Seed 1 | 2 | 3 |
|---|---|---|---|
| Arrived | 504 | 483 | 479 |
| Returned on time | 144 | 33 | 46 |
| **Returned late, by loads that were never asked whether they could catch up** | **343** | **432** | **412** |
| Returned late, by loads that chose to fall behind | 5 | 5 | 3 |
| Arrived behind a gap | 10 | 12 | 16 |

Lookups found over 99% of LRU's hits, and no spares were made.

## The fix

A load with a late head, which did not choose to fall behind, ends as soon as the client's pace says that it can't finish in time.
**Guarded by** `a_load_whose_first_block_comes_late_goes_on_only_if_it_can_catch_up`.

On-time MB/s, with the two builds in turn on three new seeds. Runs took 6 s, or 12 s for the blocks of 2 MB, whose links and rate were twice as fast. No byte was wrong.

| Traffic | Requests a second | Before | After |
|---|---|---|---|
| Agents | 9 | 40.5, 42.9, 39.5 | 38.3, 45.4, 48.8 |
| Agents | 36 | 16.7, 6.7, 12.9 | **44.9, 48.3, 50.7** |
| Agents, with local caches | 54 | 151, 171, 155 | 153, 158, 164 |
| Mixed blocks of 2 MB, with local caches | 5 | 158, 163, 157 | 155, 164, 158 |
| The same | 15 | 359, 346, 388 | 418, 359, 410 |

## What else was tried

The counts and switches are in the commit "Count where an overloaded load's bytes go, and try ending hopeless loads, by switches".

| Option | Result |
|---|---|
| Also end loads that chose to fall behind | 49.8, 53.3 and 53.8 MB/s on seeds 1 to 3, against the old 14.6, 2.1 and 4.8. Not kept: those loads were 1% of the bytes, and the pause that they wait out spoils the pace |
| With that, end a hopeless load before anything has arrived | 57.9, 57.5 and 57.2. Not kept: a client with a stale, slow pace might never finish a read, and so never learn better |
| Ask a late load only once, by the stricter rule for falling behind | No gain in one run on four nodes at 250 Mbit/s, where the other two gained only 1 to 3% |

**A wrong guess** was that short runs bypass the client's window. Such reads were about 1% of the bytes that arrived.

## What is left

- The sweep that found this was not repeated here. With local caches, the small setup did not collapse under the old rule either.
- On four nodes with local caches, a tenth of the bytes that crossed the network arrived behind a gap. Only a sixth of the bytes asked of peers came from them.
