# A fair setting for Mooncake 0.3.15

The pin was 0.3.13.post1. kvkeep's loads now have a deadline, so Mooncake should have the same one, and whatever else in 0.3.15 helps it.

Its gets take no deadline. `MC_TCP_ADMISSION_TIMEOUT_MS` and the limits on its queues are one value for all transfers, and were read about but not tried.
So the adapter does two things. A load always stops waiting for its turn when its whole prefix would be late. With `--piece-seconds` it also gets a prefix
in pieces, and stops before a piece that would be late at the last one's pace. The lookup now comes before the wait for a turn, or a load that gave up would have found nothing.

## One setting at a time

4 nodes and 8 machines at an eighth of the scale model's size, 9 requests a second, 45 s, seed 2, with the hot cache. Each is one run on a busy machine.

| Setting | Found bytes on time | Of LRU's hits |
|---|---|---|
| Prefix hints at 16 ms a block, which the other rows change | 87.3% | 86.1% |
| Pieces of 0.3 s, and of 0.6 s | 90.5%, 88.0% | 89.7%, 87.2% |
| `--dynamic_replication_mode=enforce` | 90.3% | 89.1% |
| `--eviction_ratio=0.01` | 90.7% | 89.9% |
| Four connections to each node | 85.0% | 83.9% |
| Hints at 256 ms a block | 94.0% | 90.6% |
| No hints | 94.6% | 93.6% |

## A wrong guess

Pieces, copies and the smaller eviction round each seemed to gain three points, so fc892a47 made them the default together, with the hints. That both more
and less of the hints gained seven points should have been a warning that three is noise. On three new seeds, at a quarter of the size and in turn:

| Of LRU's hits | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|
| None of them | 98.0% | 95.2% | 96.0% |
| All of them | 95.8% | 36.7% | 91.6% |
| All of them, with the workers' memory in the pool | 90.0% | 83.9% | 77.2% |

The load average was 80 to 650, and Mooncake's calls spin, so the worst figures may be the machine's. But the new settings won no run.

## The choice

The plain settings are the default again. Each of the others is a system of `benchmarks/capacity.py`, and a headline should be against the best of them on idle cores.
On 4 nodes the plain settings pass at 9 a second, which would be 36 on 16. That is not a capacity at full size.

## Its capacity with blocks of 2 to 40 MB

A replay with `hp_tcp` had given no result in 120 s. **It was slow to start, and not stuck.** That transport touches every page of a buffer as it registers it, and each of the 32 workers registers
the replay's whole arena. With three sizes of block that is 27 GB, and took 60 s on a busy machine. The first guess was that the workers waited for each other to allocate the pages.
But having each allocate a share first saved under 10 s, so that was dropped. `--memory=4GiB` halves the arena, and is still more for each request a second than kvkeep has at 72.

The harness was also unfair. The hot cache has slots of one size, which was the largest block's, so it held two objects. `--hot-block-size` now sets it.

These runs are from one idle virtual machine of 32 AMD EPYC threads, at 2b41c8b5 with that flag. Mooncake has no TLS and no failover. A cell is the lower of the two shares, and one in bold is under 95%.

```sh
benchmarks/capacity.py measure mooncake-older-tcp=19,22 -- --duration=30s --seed=9204 --memory=4GiB \
    --tenants=3 --tenant-skew=0 --tenant-block-sizes=2MB,8MB,40MB --peer=--hot-block-size=2000000
```

| Setting, at 22 requests a second on seed 9204 | On time | The whole replay |
|---|---|---|
| The older transport, with hot slots of 2 MB | 98.3% | 77 s |
| `hp_tcp`, with hot slots of 8 MB | 97.7% | 136 s |
| `hp_tcp`, with the workers' memory in the pool | 97.0% | 148 s |
| `hp_tcp`, with hot slots of 2 MB | No result | Over its limit of 240 s, as the machine's first run |

The three figures are too close to rank, as is to be expected where the links are the limit. The first setting was bracketed.

| Requests a second | Seed 9204 | 9205 | 9206 | The busiest node's link, in use |
|---|---|---|---|---|
| 19 | 98.8 | 98.3 | 97.2 | 53, 54 and 67% |
| 22 | 98.3 | 96.9 | **86.6** | 54, 70 and 88% |
| 28 | 96.5 | **86.1** | | 75 and 86% |
| 34 | **91.6** | | | 79% |

**So its capacity lies between 19 and 22,** and [kvkeep's 72](figures-of-0.6.0.md) on the same seeds is 3.27 to 3.8 times that. The two come from different machines.
The upper bound rests on one run, in a batch of 396 s in which the machine waited 120 CPU seconds for its host. That run's busiest link was twice as busy as the mean, so the likely cause is where
its hot blocks happened to lie. Mooncake places them at random, and a repeat may pass. The next failure is at 28, which would make the ratio over 2.6.

With blocks of 2 MB, the older transport had **90.6** at 30 a second on seed 9204. There was no time for a lower rate.
