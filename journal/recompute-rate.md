# What should a load do when it falls behind?

**Chosen:** the caller states its recompute rate. The client asks for blocks as they fall due, within a window. A load may fall behind, unless
that has lately wasted bytes. [The manual](../docs/under-load.md#the-recompute-rate) has the rules. [A later entry](catching-up.md) replaced the rule for falling behind.

## The problem

At three times capacity, 6b3d1a5 delivered a fifth of the on-time bytes that it did at capacity. Nodes admitted whatever fitted the timeout, which is far
longer than a load is worth anything. In the scale model, 96 to 99% of found bytes were on time at 82 requests a second, and 88% at 89.

## Results

Single runs on 32 idle cores, at full size, with the primary killed, on seeds that were not used for tuning. No byte was wrong.

| Nodes | Requests a second | Found bytes on time | Share of LRU's | On-time GB/s for each 16 nodes | Links: nodes sending, workers receiving |
|---|---|---|---|---|---|
| 16 | 102 | 93.2% | 90.6% | 4.26 | 77, 68% |
| 16 | 110 | 81.5% | 79.2% | 4.08 | 74, 68% |
| 4 | 25 | 84.3% | 82.8% | 3.98 | 82, 63% |
| 4 | 38 | 58.1% | 55.6% | 4.05 | 82, 69% |
| 4 | 75 | 32.9% | 26.7% | 3.90 | 78, 77% |

**The collapse is gone, but the target of 110 is missed, and so is 102.** Capacity was not bracketed. The runs on 16 nodes took 25 to 26 of the 32 hardware
threads, so CPU may be part of it. Four nodes are already past capacity at 25.

On a very busy machine, at a quarter of the size, four nodes went from 19 a second to 57 and back. On-time bytes in the surge were 121% of those before it,
93% of found bytes were on time after it, and the replay's `on_time_again_seconds` was 1. At 5 a second, beside a build without the window or a rate, both hit 69.3%.
The median load took 89 ms against 82, and the p99 592 against 588.

## What each part gains

Timings on the shared machine were useless, so options were compared in a throwaway fluid model: the replay's traffic, links shared as by TCP, turns, local
caches and lists of holders. It has no CPU, latency or spares, and proved too hopeful, with 92% at 110. Pairs in a row differ in that one thing.

| In the model | Requests a second | Without | With | Kept |
|---|---|---|---|---|
| A window of 7 blocks at the client. 5 is as good, and 4 or 10 lose a point | 110 | 87.8% | 93.3% | Yes |
| The client orders by each block's time, not its whole call's | 100 | 88.4% | 91.6% | Yes |
| A short head may fall behind | 110 | 88.5% | 93.3% | Yes |
| So may a head of up to three quarters, in place of a third | 110 | 93.3% | 86.9% | No |
| None may while bytes come late. It changes nothing at 105 or 160 | 320 | 1.5 GB/s | 5.8 GB/s | Yes |
| In overload, at most three loads a client | 320 | 6.1 GB/s | 5.2 GB/s | No |
| Local caches protect three fifths in place of three quarters | 110 | 91.9% | 93.2% | No: two tests of the cache lose hits |
| What came from a peer is evicted first | 110 | 92.1% | 93.3% | No: the machine's other workers may be about to read it |

Real processes at half size and 110 a second, with no failover, two runs of 16 s at a time. The switches are in the commit "Try other windows, lags, cuts and turns, by switches".

| Change | Found bytes on time |
|---|---|
| None | 94.8%, and 88.5% as the machine's first run |
| A window of 45 or 110 ms | 94.4%, 95.0% |
| At least six turns at a node | 90.8% as the first run. At full size, 79.5% on a third seed |
| A head of up to three fifths may lag by 0.8 s, until an eighth comes late | 97.0%. Not yet tried in overload, which it should harm |
| No rate, at 89 a second | 94.8%, with a p99 of 1.85 s |
| The same, with the window | 98.7%, and 1.25 s. It would replace `streams` for reads, and is not done |

A load no longer waits for room in the local cache. That queue was an accidental window, and kept every fetch cached for peers. A block that finds no room now claims
some at its first chunk. With only that, peers gave 31% of the bytes. With the window, more patience for peers and no limit on one peer's share, they give 42%.
Those three were not measured apart.

## Wrong guesses

- **That lost blocks show overload** (83b1b31f). It worked in the model. With real latencies, cutting early lost enough to keep a client cutting early: 52% on time at
  capacity, with the links half idle. Late bytes have no such feedback, and gave 92%. Both runs were on the busy machine.
- **That the shortest call should go first on a worker's link,** as it did for room in the local cache.

## What is left

- The two promising rows above, and a run past capacity with no rate.
- In overload a quarter of what arrives is still late.
- Workers of one machine that load a prefix larger than half of their cache's unprotected room may each fetch its tail.
