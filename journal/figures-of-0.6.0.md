# Figures of 0.6.0

Model-written. These are runs for the targets of 0.6.0, and none was left out. They came before its tuning, unless a heading says otherwise. **A figure in bold misses its target.**

Each commit was measured on a fresh virtual machine of 32 AMD EPYC threads and 128 GiB that ran nothing else, with release builds and disk files in memory. Its host had other tenants.
"Waited" is how many CPU seconds the machine's threads waited for the host's. Every byte that a replay of kvkeep read was checked, and none was wrong.

A replay gives two shares: the bytes on time over those that a fault-free LRU cache would hit, and over those that the lookups found. A target applies to the lower one.

## A lost or slow node

This is the [scale model](../docs/benchmarks.md#capacity) with `--disk-size 3200MiB --duration 20s --rate 45 --no-control`, blocks of 2 MB and one copy asked for.
0.5.0 (4de68609) and a5a7b3d7 took turns. The cells have the lower share, in percent, for seeds 9201, 9202 and 9203. It was the share of LRU's hits in every run.

| Fault | 0.5.0 | a5a7b3d7 | Target |
|---|---|---|---|
| `--fault kill-node` | 97.6, 97.2, 97.0 | 99.5, **98.1**, **97.9** | 98.5 |
| `--fault slow-node --slow-bandwidth 12MB` | 94.5, 88.3, 93.3 | **93.9**, **96.4**, **96.4** | 98.5 |
| `--racks 4 --fault kill-rack` | 96.7, 96.8, 97.2 | **98.2**, **96.9**, **97.1** | 98.5 |
| Waited, in each seed's three runs of about a minute | 92, 80, 107 | 267, 80, 63 | |

All three targets are missed. A killed node costs about a point less than it did. The slow node gained on two seeds and lost on the first, when the host was busiest. A killed rack gained on one seed only.
Nearly all of the loss is loads that were cut short, and at most 0.3 points are late bytes.

The new code uses more CPU in these runs. With a killed node it took 10.0 to 14.2 cores, where 0.5.0 took 7.2 to 10.0. With a slow node it took 9.3 to 12.2, against 7.0 to 8.0.
With a killed rack it took 6.1 to 8.7, against about 7. The median load was 1.5 to 16% longer in eight pairs of nine. Neither cost was traced.

## A roll, and three faults at once

These ran at 34693456 with the same flags, on seeds 9204, 9205 and 9206. 0.5.0's benchmark has neither fault. The machine waited 11, 6 and 15 s over each seed's runs, here and in the next section.

| Fault | Of LRU's hits | Of the bytes found | Target |
|---|---|---|---|
| `--fault roll`, in which nodes announce their stop | 99.6, 99.7, 99.6 | 99.9, 99.9, 100.0 | 98.5 |
| `--fault compound --slow-bandwidth 12MB` | 98.0, **97.3**, **95.3** | 99.1, 99.4, **96.8** | 98 |

The third roll ran later, at 86194ffe and on another machine. The first two replays with a roll took 259 and 272 s. An announced roll is slow, so each node's 3 s away are a small part of what is scored.

## Capacity with blocks of 2 to 40 MB

This is the scale model through a killed primary, with TLS and `--duration 30s --no-control --tenants 3 --tenant-skew 0 --tenant-block-sizes 2MB,8MB,40MB`, at 72 requests a second and at 34693456.

| Seed | Of LRU's hits | Of the bytes found | Of those found, by tenant: 2, 8 and 40 MB | GB/s on time |
|---|---|---|---|---|
| 9204 | 95.3 | 95.4 | 99.1, 96.2, 87.7 | 2.49 |
| 9205 | 96.5 | 96.1 | 98.4, 95.6, 94.0 | 2.86 |
| 9206 | 95.4 | 95.6 | 99.3, 96.3, 88.9 | 2.77 |

The target of 72 is met, with 0.3 points to spare on the worst seed. The tenant with blocks of 40 MB is under 95% on every seed. Of the bytes that were late or cut, 82 to 87% had waited longest for a node's link.
Those links were 65 to 68% used. [Earlier runs](ranged-reads.md) of 20 s, on other seeds and with wider stripes, had 97.0 to 98.9%.

## Higher rates, and Mooncake

These ran at 86194ffe for 30 s through a killed primary, on seed 9207. A rate must pass on every seed, so no more were run after a miss.

| Blocks | Requests a second | Of LRU's hits | Of the bytes found | GB/s on time | Cores |
|---|---|---|---|---|---|
| 2 to 40 MB | 85 | 89.0 | 90.0 | 3.17 | 19.2 |
| 2 MB | 100, the target | **90.7** | **93.7** | 4.45 | 24.2 |

So capacity with blocks of 2 to 40 MB lies between 72 and 85, from two commits on two machines. The target of 100 is missed on this seed. An earlier run of 20 s, at 78dea9f4 and on another seed, had 96.4 and 99.2%.
The machine waited 182 s in the 265 s of these two runs and the one below, which may have cost them some points.

**Mooncake Store 0.3.15 with `hp_tcp` has no figure, so the ratio of 3.3 is not measured.** This command gave no result and no error:

```sh
benchmarks/capacity.py measure mooncake=22, -- --duration=30s --seed=9207 --tenants=3 --tenant-skew=0 --tenant-block-sizes=2MB,8MB,40MB
```

By the elapsed time, it reached the limit of 120 s that it was given, where kvkeep's replay takes 72 s. Whether it was slow or stuck is not known, and it says nothing of Mooncake's capacity.
It ran just before the two runs above, and nothing checked that all of its processes had ended. Repeat all three, with a longer limit.
It was later found to be slow to start, and [was bracketed](mooncake.md#its-capacity-with-blocks-of-2-to-40-mb) between 19 and 22.

## The masters' saves

Each row is one run of `kvkeep bench fleet saves --dir /dev/shm` at 86194ffe, with its three timings of 5 s. There is one master for each group, with stub disks and no TLS. The machine waited 17 s in all.
No save was refused, and the latest saves were all found. The first primary's core thread took a whole core in every row.

| Flags | A second, in each timing | Target |
|---|---|---|
| `--groups 8 --records 120000000 --racks 40 --copies 2` | 665,000, 663,000 and 617,000 puts | 240,000 |
| `--groups 8 --records 16000000 --racks 40 --chain 1 --run-blocks 24` | 6.5, 5.7 and 5.9 million blocks | 3 million |
| `--records 8000000 --racks 20 --keep 1` | 84,300, 85,000 and 81,400 kept puts | 80,000 |

All three targets are met in these single runs, the last one narrowly. The cold start was not run.

## After the tuning: capacity, Mooncake and a surge

These ran at 4353b323 on one machine, with blocks of 2 to 40 MB (`--tenants 3 --tenant-skew 0 --tenant-block-sizes 2MB,8MB,40MB`). Each seed ran all four replays in turn, and no byte was wrong in any.
The machine waited 244, 10 and 8 s over the four replays of seeds 9301, 9302 and 9303, which took about 300 s.

kvkeep ran for 30 s with TLS, through a killed primary. Mooncake Store 0.3.15 ran for 30 s at [its best setting](mooncake.md#its-capacity-with-blocks-of-2-to-40-mb), with neither. Its cores are not counted.

| System, and requests a second | Seed | Of LRU's hits | Of the bytes found | Of those found, by tenant: 2, 8 and 40 MB | GB/s on time | Cores | Median load, ms |
|---|---|---|---|---|---|---|---|
| kvkeep, 72 | 9301 | **91.9** | **91.8** | 96.7, 91.4, 84.0 | 2.48 | 15.9 | 292 |
| | 9302 | **94.6** | **94.1** | 98.4, 95.1, 85.5 | 2.75 | 15.9 | 325 |
| | 9303 | **93.9** | **93.0** | 98.1, 94.9, 82.9 | 2.52 | 14.0 | 310 |
| kvkeep, 78 | 9301 | **91.5** | **91.9** | 96.6, 93.3, 81.4 | 2.67 | 16.3 | 305 |
| | 9302 | **92.0** | **92.1** | 95.8, 93.5, 83.8 | 2.88 | 17.1 | 347 |
| | 9303 | **93.1** | **92.6** | 98.7, 92.4, 83.9 | 2.70 | 15.5 | 320 |
| Mooncake, 22 | 9301 | 99.1 | 99.5 | 99.3, 99.5, 100.0 | 0.70 | | 258 |
| | 9302 | 95.3 | 95.5 | 95.6, 100.0, 84.0 | 0.85 | | 443 |
| | 9303 | 98.2 | 98.1 | 99.8, 99.9, 92.3 | 0.73 | | 338 |

**The target of 72 is missed on every seed, and Mooncake passes at 22 on every seed. So on these seeds the ratio is under 3.27, and the target of 3.3 is missed.** Neither capacity was bracketed here.
34693456 had 95.3 to 96.1 at 72, on other seeds and another machine. These runs can't tell whether the code or the seeds make the difference. The host can explain only the first seed.

The surge is `--rate 66 --duration 21s --memory 16GiB --surge 3 --no-recompute-rate --on-time-timeout`, and the primary is killed during it. The targets are to keep 90% of the on-time bytes, and to be on time again in 2 s.

| Seed | GB/s on time: before, during and after | Kept | Of the bytes found: before, during and after | On time again | Cores | Median load, ms |
|---|---|---|---|---|---|---|
| 9301 | 2.05, 0.42, 1.75 | **21%** | 95.6, 6.2, 78.1 | **5 s** | 17.2 | 386 |
| 9302 | 2.55, 1.17, 2.24 | **46%** | 95.9, 16.8, 92.4 | 2 s | 16.7 | 319 |
| 9303 | 2.03, 1.37, 2.26 | **68%** | 96.1, 20.9, 88.7 | **4 s** | 16.7 | 302 |

Both targets are missed. The [one earlier run](surges.md) that kept 95% had no fault. The replay itself started the slowest 1% of its requests 2.1 s late on the first seed, and over 0.1 s late on the others, which counts against those loads.

## After the tuning: a lost or slow node

0.5.0 (4de68609) and 490ef38d took turns on one machine, with the flags of [the earlier runs](#a-lost-or-slow-node). The cells are for seeds 9301, 9302 and 9303. The lower share was that of LRU's hits in every run, and no byte was wrong.
The machine waited 11, 3 and 5 s over each seed's runs of 0.5.0, and 12, 184 and 10 s over those of 490ef38d.

| Fault | Commit | Of LRU's hits | Of the bytes found | GB/s on time | Cores | Median load, ms |
|---|---|---|---|---|---|---|
| `kill-node` | 0.5.0 | 95.2, 97.5, 96.5 | 99.6, 100.0, 100.0 | 1.82, 2.04, 1.79 | 6.0, 6.9, 6.3 | 202, 223, 184 |
| | 490ef38d | **97.9**, 98.50, 99.0 | 99.6, 100.0, 100.0 | 1.87, 2.06, 1.84 | 8.6, 9.2, 7.9 | 242, 277, 240 |
| `slow-node` | 0.5.0 | 88.8, 90.5, 84.4 | 89.3, 91.0, 84.9 | 1.69, 1.89, 1.57 | 7.2, 6.6, 5.7 | 216, 219, 176 |
| | 490ef38d | 99.1, **96.8**, **98.4** | 99.7, 97.4, 98.6 | 1.89, 2.02, 1.82 | 8.4, 10.3, 7.9 | 254, 289, 243 |
| `kill-rack` | 0.5.0 | 95.3, 96.4, 97.1 | 99.8, 99.9, 99.9 | 1.82, 2.02, 1.80 | 5.8, 5.4, 5.0† | 211, 235, 186 |
| | 490ef38d | **97.6**, **97.7**, **98.47** | 99.6, 99.9, 99.9 | 1.86, 2.04, 1.83 | 6.4, 7.0, 5.7† | 243, 276, 241 |
| `compound` | 490ef38d | **95.0**, **96.1**, **93.7** | 97.2, 97.7, 95.1 | 1.81, 2.01, 1.74 | 6.4, 8.5, 5.6† | 247, 285, 241 |

† These are almost only the clients' cores. The replay leaves out the time of servers that were killed, and so undercounts with `kill-node` too.

**No row meets its target on all three seeds:** 98.5 for the first three, and 98 for `compound`. The new code beats 0.5.0 in all nine pairs, by 1.0 to 2.7 points with a killed node or rack, and by 6 to 14 with a slow node.
It pays for that in time and CPU. The median load is 15 to 38% longer in all nine pairs, and with a slow node, where every process is counted, it uses 17 to 55% more cores. Neither cost was traced.
`compound` had 98.0, 97.3 and 95.3 before the tuning, on other seeds and another machine.

## The tuning cost capacity with blocks of 2 to 40 MB

2b41c8b5, from before the tuning, and 582b60e1 took turns on one machine at 72 a second, with the flags [above](#after-the-tuning-capacity-mooncake-and-a-surge). The cells are for seeds 9301, 9302 and 9303. No byte was wrong.

| | 2b41c8b5 | 582b60e1 |
|---|---|---|
| Of LRU's hits | **92.2**, 95.8, 96.4 | **91.8**, **94.7**, **92.2** |
| Of the bytes found | **92.6**, 95.5, 95.6 | **91.8**, **94.1**, **91.3** |
| Of those found, for the tenant with blocks of 40 MB | 86.3, 89.6, 87.9 | 81.2, 84.7, 77.3 |
| GB cut short | 5.0, 2.9, 2.9 | 6.1, 4.5, 6.3 |
| GB late | 1.1, 0.9, 0.5 | 0.6, 0.6, 0.7 |
| The busiest node's link, % used to send | 73, 75, 77 | 81, 79, 84 |
| GB/s on time | 2.48, 2.78, 2.58 | 2.47, 2.75, 2.47 |
| Cores | 14.0, 13.7, 15.8 | 13.7, 14.6, 15.6 |
| Median load, ms | 291, 309, 303 | 288, 327, 308 |
| Waited, s | 113, 1, 3 | 21, 1, 13 |

**The lower share fell on every seed, by 0.4, 1.4 and 4.3 points.** The older code missed on the first seed too, when the host was busy. The loss is loads that were cut short, most of all with blocks of 40 MB.
The commit that caused it was not found. The busiest link is busier while the mean is no higher, which suggests a change in where hot blocks and their extra copies lie. The rule that ends a hopeless load at once could also cut more short. Neither was tested.

Mooncake ran once here, at 25 a second on seed 9302, its worst at 22. It had **94.7** of LRU's hits and **94.8** of the bytes found, with 0.93 GB/s on time and a median load of 458 ms.
So on these seeds its capacity lies between 22 and 25, by that one narrow miss. kvkeep's is under 72 and has no lower bound, so the ratio has none either.

Blocks of 2 MB at 90 and 100, and four groups beside one, were not run after the tuning.
