# The other figures up to 0.4.0

These were measured at the commits that they name, before the fixes of 0.5.0, and were not measured again. [docs/figures.md](../docs/figures.md) has the current ones.
A range gives the worst and best of three runs, unless another number is stated. **A figure in bold misses its target.**
A GB is 10^9 bytes, and disk files are in memory unless a drive is named.

| Machine | Hardware |
|---|---|
| Idle, the default | A virtual machine of 32 AMD Zen 3 threads, with nothing else running |
| Busy | One of 32 Zen 5 threads, shared with other work. Its timings are noisy |

## The first working commit

The first working commit cannot run the scale model. This compares it on loopback, with Mooncake's public conversation trace:
`kvkeep bench replay --trace TRACE --speed 354 --fault kill-primary`.

| | On-time share | In the worst second | Load time, p99 |
|---|---|---|---|
| The first working commit (509380aa) | 100 to 102% | 92 to 95% | 31 to 41 ms |
| 0.4.0 (ab5a5758) | 107% | 99 to 100% | 23 to 25 ms |

## Past capacity

![On-time traffic against offered load](capacity.svg)

These runs last 20 seconds, in a quarter of the scale model, at 07db6deb. The plot shows one seed. Mooncake's loads at 20 and 60 a second also started late in the benchmark.
At this size kvkeep passes at 20 requests a second and fails at 24,
and Mooncake passes at 8 and fails at 12. So the lead is **under 3 times** here.

| Figure | Result | Target |
|---|---|---|
| On-time bytes at 1.5 times capacity, over those at capacity | 129 to 133% | 100% |
| The same at 3 times | 132 to 158% | 100% |
| The time until loads are on time again, after a surge to 3 times | 0 to 1 s | 5 s |
| Capacity in bytes with blocks of 2, 8 and 40 MB, over that with 2 MB (ab5a5758) | **57 to 59%** | 85% |

## Agents' prompts

With `--setup agents` at a quarter of the size, kvkeep passes at 95 requests a second and fails at 115. Mooncake passes at 20 and fails at 24.
That is at least 3.9 times, against a target of 3. These runs last 15 seconds, in a cache that is not yet full (07db6deb and ab5a5758).

The next runs have a full cache, and go past capacity. Each is one run at c1a08401.

| Requests a second | 75 | 110 | 225 |
|---|---|---|---|
| On time, GB/s | 0.43 | 0.54 | 0.46 |
| On-time share | 98% | 78% | 34% |

## The data path

| Figure | Result | Target | Method |
|---|---|---|---|
| The usable share of a full link, for 64 tenants with blocks of 8 MB | 94 to 97% | 90% | [cce27b73, Busy](tenants-turns.md) |
| One hot prefix on time, on full disks with no local caches | **86.8** to 99.6% | 99% | [cce27b73, Busy](spares-on-full-disks.md) |
| Puts on small full disks or at a quota, at 2.5 and 4 times their best rate, over that rate | 94 to 101%, and **70** to 112% on Busy | 90% | `benchmarks/put_overload.py`, 0a30e580 and cce27b73 |
| A node's CPU for gets from a drive, with TLS, under CUBIC | **0.65 to 0.74 s/GB** | 0.47, on Zen 5 | [ab5a5758](hand-offs-and-pacing.md) |
| The same under BBR | **0.83 to 0.89 s/GB** | 0.47, on Zen 5 | The same |
| Loading 64 blocks of 2 MB at 100 Gbit/s, on five cores | **27 to 29 ms** | 26, or 1.3 times the floor | The same |
| Loading blocks of 112 KiB from nodes, over the time for blocks of 8 MB | 1.01 to 1.09 | 1.1 | `benchmarks/block_sizes.py`, 207c5c49, five cores of Busy |
| The same from the local cache | **1.14 to 1.35** | 1.1 | The same |

## The masters

One thread of the primary limits puts and saves. The rows on blocks have 24 blocks to a save. The targets were set for 2 billion blocks, which did not fit the machine.

| Figure | Result | Target | Method |
|---|---|---|---|
| Evicting puts a second at 60 million records, in chains and alone | **172,000 and 150,000** | 400,000 and 240,000 | [92a4bf97, one run, Busy](run-speed.md) |
| Blocks saved a second, each evicting | **618,000 to 689,000** | 2 million | [30b11f72](run-speed.md) |
| Blocks looked up a second, by three masters | 39.8 million | 30 million | [One run, Busy](finding-blocks-in-runs.md) |
| Memory for each of 144 million blocks, when the cache has just filled | **34.4 bytes** | 32 | [7af00a51, one run](bytes-of-a-block.md) |
| Memory for each block of agents' traffic, after ten fills | **49 bytes** | 32 | [b5b0f819, one run](bugs/b823-the-record-limit-overfilled-memory.md) |
| A cold start, at 432 million blocks | 6.6 s | 15 s at 2 billion | [a28e9bca, one run, Busy](one-master-group.md) |
| The slowest lookup there, during a snapshot | **60 ms** | 25 | The same |

## Recovery

`kvkeep bench recovery`, with three masters and a disk of 150,000 objects, at cce27b73 on Busy. Every object was kept.

| Fault | First good get, ms | First good put, ms |
|---|---|---|
| The primary is killed | 5 to 6 | 7 to 19 |
| The primary freezes | 26 to 28 | 321 to 409 |
| The primary hands over | 5 to 9 | 7 to 10 |
| The node restarts | 50 to 131 | 70 to 139 |
| Every server restarts | 173 to 340 | 175 to 343 |

## Restarts, racks and upgrades

| Figure | Result | Target | Method |
|---|---|---|---|
| From a kill until a disk of 5 million objects is open | 311 to 325 ms, and up to **631** on Busy | 500 | `kvkeep bench restart`, five restarts, 3e410f54 and cce27b73 |
| Its node's memory | **407 to 420 MB** | 400 | The same |
| Prefix bytes that load with the worst of 8 racks lost | 91.2% | 85% | `benchmarks/rack_loss.py`, cce27b73, one run |
| The same with two copies | 100% | 100% | The same |
| On time after a rack returns with its disks, and with empty ones | 99.6% and **97.7%** | 99% | [9475dce6, one run, Busy](racks.md) |
| On-time bytes behind overloaded uplinks, with rack labels over those without | 117 to 121% | | `--racks 4`, ab5a5758 |
| On time while all 11 servers are upgraded in one minute | 99.1 to 99.3% | 99% | `benchmarks/rolling_upgrade.py`, 5753a2e7 |
| The same with a rollback and a second upgrade in that minute | **98.9%** | 99% | The same, 07db6deb, one run |
| The primary's extra CPU for the encoding that allows upgrades: puts, and lookups | 0 to 1%, and **5.7%** | 5% | `kvkeep bench fleet`, eb1da7d0, medians of three |

## Thousands of clients

This is one run of `benchmarks/full_scale.py rehearse` at 5753a2e7, with 3,000 clients and 24 nodes. It offers a quarter of [the fleet's peak](../docs/fleet.md), since
[one machine cannot carry half](full-scale-rig.md).

| Over the 15 seconds around | Gets on time | Target | The slowest put |
|---|---|---|---|
| A killed primary | 99.9% | | **230 ms**, against 100 |
| A frozen primary | 100.0% | 99% | 1.1 s |
| A killed primary, while half of the nodes restart | **96.4%** | 97% | 2.5 s |

## Separate machines

6,000 clients and 400 nodes ran on 200 virtual machines of 4 cores, with 3 masters of 8, by `benchmarks/full_scale.py` at 209603f7. Bodies are 512 bytes, or 64 for agents.
One constant was changed, so that a load still touches 20 nodes. The network is tunnels in user space, and some machines lost half their CPU to their hosts.

| Gets on time over 15 s, % | At the peak | At half | Target |
|---|---|---|---|
| No fault | 96, **91** | 99 | |
| A frozen primary | **37**, then mostly under 20 | **96, 96, 91** | 99 |
| A killed primary and 200 restarts | **2, 18, 3**, within that collapse | **78, 69, 84** | 97 |
| A lost rack, with two copies | **91 to 95** | **95 to 98** | 99 |
| The agent fleet's rates, no fault | 98.0, 99.8, 99.9 | | |

**All three targets are missed.** With two copies, only 92 and 93% were on time before any fault, and the primary saved about 60,000 of 80,000 keys a second.
An unreleased client that keeps puts on the standbys and redials less gave **82%** through a freeze at the peak, then 99.7%, and **67%** through the restarts, once each.
This release has the first of those two changes, which was not measured alone. [The journal](full-scale.md) has the causes.

All 102 million acknowledged keys of the 196 surviving workers were read back, and none was wrong. On 11 machines, nine power cuts under load lost none of 2.5 million.

## Faults

[Testing](../docs/testing.md) describes the tools.

| Check | Commit | Size | Outcome |
|---|---|---|---|
| [An audit](audit-of-0.4.0.md) of what clients sent and got, on one machine | cce27b73 | 13.3 million results, and 2,067 faults and commands | No wrong value and no loss |
| The same | 3e83671b | 3.7 million results, and 555 faults and commands | The same |
| [The simulator](seeds-before-0.4.0.md) | 288f8ece | 212,000 seeds | **6 failed**: 4 by open bugs that cause stalls or misses, and 2 by false alarms. None gave a wrong value |

In one earlier simulated run a removed value returned. There `recover` was forced while the other masters were still running, beside a clone of the only witness.

## Eviction and space

Long chains beside large blocks on four small disks get **95 to 96%** of LRU's hit bytes, against a target of 100%. [They lose more on more disks](packed-hit-rate.md) (d0b0eb05, two seeds).
A disk of 30.72 TB [fills to 95.3%](large-disks.md), against a target of 95% (d0e0ceb4, one run).
