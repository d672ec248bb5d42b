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
On 4 nodes the plain settings pass at 9 a second, which would be 36 on 16. That is not a capacity at full size, which has not been taken for 0.3.15 here.
