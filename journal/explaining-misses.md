# Why did a block miss, and what would twice the disks buy?

**Chosen:** every master follows a sample of the keys, picked by hash, and keeps a queue of the latest evictions as long as the cache.
A miss that is in that queue would have been a hit with twice the disks.

## The problem

A low hit rate may call for more disks, a larger write budget, a repair, or nothing. The masters could only say "absent". A record
may take 128 bytes and took 127.9, so nothing could be kept for each record or each eviction.

## Where the memory of keys lives

| Option | Verdict |
|---|---|
| The policy's ghosts | Not built. They hold chains' tips and a sixteenth of the rest, and displace by value, so they are no fair sample |
| Count a save of a remembered key as a miss | Not built. It needs nothing from lookups, but misses a reader that never saves, and every hidden block |
| **A sample by hash, counted at the lookup** | Chosen. It is 4,096 to 8,192 of the stored objects and about 2 MB, or 0.03 bytes a record at 60 million |

Sampling by key suits misses. One popular key can be much of all hits, but a key that misses is saved and stops missing. So hits are counted
exactly, by the clients, and the sample only divides the misses.

Standbys answer lookups and pass the sampled misses on, so the primary may hear of a miss after the save that followed it. That is why a
save does not clear a key's fate, and why a decline takes effect 100 ms late.

In a profile of `bench policy --puts 4000000`, with its functions kept from being inlined, the tracker had 0.2% of the process's samples.
What it adds to a lookup that misses, a multiplication for each key, was not measured.

## Which evicted blocks a larger cache would hold

The first guess (714e0a3) was that a larger cache stretches every block's stay by one factor, since the policy drops hopeless blocks at once
and a plain queue would fill with those. One build then counted four rules side by side. Each figure is the hit rate, in percent, that a real
cluster of that many blocks estimated for twice its size.

| Traffic | Blocks | Stretched stays | The same, damped | By last use | **By time of eviction** | Measured at twice |
|---|---|---|---|---|---|---|
| Agent | 1,250 | 45.3 | 49.1 | 53.7 | 51.5 | 52.6 |
| | 2,500 | 75.4 | 78.2 | 79.5 | 79.3 | 86.8 |
| Chat | 1,250 | 52.5 | 53.0 | 51.9 | 53.2 | 57.3 |
| | 2,500 | 62.4 | 62.4 | 61.9 | 62.3 | 61.0 |
| Many tenants | 1,250 | 30.4 | 31.4 | 33.9 | 32.7 | 45.9 |
| | 2,500 | 63.4 | 64.7 | 64.8 | 65.3 | 70.2 |
| Mixed | 1,250 | 41.3 | 44.9 | 49.6 | 47.2 | 63.2 |
| | 2,500 | 76.3 | 77.2 | 77.3 | 77.4 | 79.7 |
| Retrieval | 1,250 | 17.1 | 17.9 | 18.6 | 18.2 | 22.2 |
| | 2,500 | 26.8 | 27.2 | 27.4 | 27.4 | 31.1 |
| Public conversation trace | 2,500 | 11.2 | 11.0 | 10.2 | 10.9 | 16.7 |
| | 5,000 | 21.1 | 21.7 | 22.2 | 22.2 | 23.4 |

The guess was wrong: stretching was the worst of the four in ten rows of twelve. The plain queue is about as good as any, and the simplest.

## The check

`benchmarks/twice_the_disks.py` replays the same traffic on real clusters of three masters and four nodes, with blocks of 16 KB. Generated
traffic ran at `--rate 300 --duration 40s --workers 64`, and the trace at `--speed 80`. Each cell is one run at f263c0e: the hit rate in percent,
and in brackets the estimate that the cluster of half that size gave. The machine was busy, and an earlier set of runs differed by up to 3.3 points from 5,000 blocks on.

| Traffic | 2,500 blocks | 5,000 | 10,000 | 20,000 | 40,000 |
|---|---|---|---|---|---|
| Agent | 55.5 | 83.4 (78.8) | 89.4 (88.7) | 92.2 (91.1) | |
| Chat | 56.6 | 61.7 (61.5) | 62.6 (62.5) | 63.3 (62.7) | |
| Many tenants | 44.2 | 66.3 (62.0) | 75.4 (72.6) | 78.7 (77.3) | |
| Mixed | 59.1 | 77.0 (74.4) | 81.8 (81.4) | 84.2 (83.0) | |
| Retrieval | 23.4 | 29.4 (27.8) | 33.9 (33.2) | 37.5 (36.5) | |
| Public conversation trace | | 16.0 | 23.0 (21.5) | 29.8 (29.5) | 34.5 (34.6) |

It errs low. From 5,000 blocks the mean error is 0.9 points and the worst 2.8. From 2,500 the worst is 4.6 here, and was 7.5 in the table
above. At 1,250 it reached 16. Those caches turn over in about a second. The likely cause, which was not tested, is that saves in flight and the policy's learning take a
fixed part of so small a cache, so that twice the disks more than double what is useful.

## What is left

- The queue counts objects and not bytes. It was checked with one size of block, one copy and no quota.
- The largest sample that was checked keeps one key in four. A fleet's keeps one in 8,192, and so sees about ten misses a second.
- The page and `status` count from the master's start. Only the dashboard gives a window.
- Declines are not in the log, and the sample is in no snapshot.

## The masters' slack

A master reads its threads' CPU time from `/proc` once a second. Time spent waiting for a core would also show a starved master, but would call
an idle one saturated on a crowded machine. So it is left out, and three masters that fill one core between them each show slack.

A sole master on one core of a busy machine, flooded with lookups, showed 85 to 90%, and so never had the problem `master_saturated`. That problem
has been raised only in tests. To go on, overload masters that have their own machines with `bench fleet`, and see whether 90% is the right line.
