# The figures of 0.4.0

[The last capacity](capacity-beside-mooncake.md), 92 requests a second, came from the seeds on which Reno was chosen, and Mooncake's from another machine. So the headlines were taken again
on seeds 901 to 903. **92 did not hold: it is 87.** This entry has every run, but for a short first one on each machine.

Runs went one at a time, in the order shown, on virtual machines of 32 Zen 3 threads with nothing else running. "Stolen" is how long the cores waited for their host. A search
went down after one seed's failure, and up after three passes. No byte was wrong. Mooncake is 0.3.15, the newest on PyPI, with only its [plain settings](mooncake.md).

## The scale model

At cce27b73. 6b3d1a5 ran its own benchmark, which does not encrypt and counts only delivered bytes as found.

| System | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| kvkeep | 92 | 901 | 94.6 | 96.3 | 4.38 | 2060 | 6 |
| Mooncake | 30 | 901 | 52.1 | 53.1 | 0.80 | 8287 | 1 |
| 6b3d1a5 | 82 | 901 | 92.7 | 93.9 | 3.78 | 2131 | 6 |
| kvkeep | 87 | 901 | 97.2 | 98.5 | 4.24 | 1961 | 1 |
| Mooncake | 27 | 901 | 92.0 | 92.5 | 1.25 | 2286 | 0 |
| 6b3d1a5 | 76 | 901 | 98.9 | 99.4 | 3.72 | 1518 | 1 |
| kvkeep | 87 | 902 | 97.9 | 98.8 | 3.97 | 1802 | 1 |
| Mooncake | 24 | 901 | 92.6 | 92.9 | 1.12 | 2345 | 1 |
| 6b3d1a5 | 76 | 902 | 99.2 | 99.5 | 3.48 | 1449 | 1 |
| kvkeep | 87 | 903 | 98.6 | 99.5 | 3.79 | 1669 | 3 |
| Mooncake | 21 | 901 | 98.1 | 98.3 | 1.06 | 1554 | 1 |
| 6b3d1a5 | 76 | 903 | 99.4 | 99.7 | 3.30 | 1214 | 1 |
| Mooncake | 21 | 902 | 98.8 | 99.3 | 0.91 | 1517 | 1 |
| Mooncake | 21 | 903 | 99.4 | 99.7 | 0.90 | 1228 | 0 |
| kvkeep | 68 | 901 | 99.7 | 99.9 | 3.39 | 1480 | 8 |
| Mooncake | 18 | 901 | 99.2 | 99.2 | 0.94 | 1367 | 0 |
| kvkeep | 68 | 902 | 100.0 | 99.9 | 3.12 | 1322 | 6 |
| Mooncake | 18 | 902 | 99.2 | 99.5 | 0.79 | 1400 | 1 |
| kvkeep | 68 | 903 | 99.9 | 99.9 | 2.97 | 1183 | 4 |
| Mooncake | 18 | 903 | 98.5 | 98.8 | 0.76 | 1248 | 0 |
| kvkeep | 76 | 901 | 99.1 | 99.6 | 3.73 | 1682 | 4 |
| Mooncake | 14 | 903 | 99.3 | 99.5 | 0.61 | 1264 | 1 |
| kvkeep | 76 | 902 | 99.6 | 99.8 | 3.49 | 1586 | 11 |
| Mooncake | 14 | 901 | 100.0 | 99.9 | 0.75 | 1212 | 1 |
| kvkeep | 76 | 903 | 99.5 | 99.8 | 3.30 | 1414 | 16 |
| Mooncake | 14 | 902 | 99.2 | 99.2 | 0.59 | 1293 | 1 |

Seed 901 offers the most bytes, and decided every failure at 95%. Mooncake had passed at 27 on two earlier seeds, so its 21 owes something to that seed too.
At 76 a second 6b3d1a5 is within half a point of cce27b73, and its p99 is shorter. So there is little gain at 99%.

On another machine, ab5a5758 **failed at 87** on seed 901, with 93.8% and 95.1%, and 4.09 GB/s. Its host stole 186 s.
On a third, c1a08401 passed that seed with 96.4% and 97.7%, and 4.20 GB/s, with 76 s stolen. Only that build has B850's fix.

## Past capacity

A quarter of the model at 07db6deb, with `--duration=20s --memory=16GiB`. The plot shows seed 901. Mooncake's loads started 0.7 and 9.5 s late at 20 and 60 a second, at the 99th percentile.
No other run's did by over 11 ms.

| System | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| kvkeep | 10 | 901 | 101.7 | 99.9 | 0.486 | 735 | 1 |
| Mooncake | 5 | 901 | 100.6 | 99.8 | 0.257 | 1066 | 1 |
| kvkeep | 16 | 901 | 99.0 | 99.2 | 0.816 | 1166 | 20 |
| Mooncake | 8 | 901 | 98.9 | 98.5 | 0.400 | 1459 | 1 |
| kvkeep | 20 | 901 | 98.4 | 98.6 | 0.987 | 1918 | 15 |
| Mooncake | 12 | 901 | 47.8 | 49.8 | 0.280 | 3510 | 1 |
| kvkeep | 24 | 901 | 92.5 | 94.2 | 1.121 | 2020 | 3 |
| kvkeep | 30 | 901 | 80.1 | 82.5 | 1.273 | 2235 | 1 |
| Mooncake | 20 | 901 | 0.7 | 0.9 | 0.007 | 13047 | 1 |
| kvkeep | 45 | 901 | 59.3 | 62.5 | 1.344 | 1878 | 2 |
| kvkeep | 60 | 901 | 44.1 | 49.5 | 1.305 | 1838 | 6 |
| Mooncake | 60 | 901 | 0.1 | 0.2 | 0.003 | 15798 | 1 |
| kvkeep | 20 | 902 | 99.8 | 98.2 | 0.842 | 1692 | 1 |
| kvkeep | 30 | 902 | 82.2 | 83.0 | 1.105 | 1989 | 2 |
| kvkeep | 60 | 902 | 50.1 | 55.7 | 1.334 | 1678 | 3 |
| kvkeep | 20 | 903 | 96.3 | 97.8 | 0.924 | 1667 | 2 |
| kvkeep | 30 | 903 | 86.6 | 89.7 | 1.230 | 1998 | 1 |
| kvkeep | 60 | 903 | 48.3 | 55.3 | 1.346 | 1830 | 4 |

With `--rate=16 --surge=4 --duration=30s`, the three seeds had 1.457, 1.327 and 1.422 GB/s on time in the surge. They were on time again after 1, 0 and 1 s.

At this size the lead over Mooncake is between 1.7 and 3 times. Mooncake carries 8 here and under 24 at four times the size, in runs three times as long. We did not find out why.

## Agents

A quarter of `--setup agents`, with `--prefill=1000 --duration=15s --memory=2GiB`, which does not fill the cache. The last three rows are of ab5a5758 on another machine, and the rest of 07db6deb.

| System | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| kvkeep | 75 | 901 | 99.9 | 99.9 | 0.388 | 139 | 0 |
| Mooncake | 16 | 901 | 98.5 | 98.5 | 0.078 | 293 | 2 |
| kvkeep | 75 | 902 | 100.0 | 100.0 | 0.436 | 173 | 0 |
| Mooncake | 16 | 902 | 96.2 | 96.2 | 0.086 | 345 | 1 |
| kvkeep | 75 | 903 | 99.8 | 99.9 | 0.412 | 176 | 1 |
| Mooncake | 16 | 903 | 99.4 | 99.4 | 0.096 | 317 | 1 |
| kvkeep | 85 | 903 | 99.5 | 99.5 | 0.468 | 177 | 0 |
| Mooncake | 20 | 902 | 98.2 | 98.2 | 0.105 | 299 | 0 |
| kvkeep | 85 | 901 | 99.7 | 99.7 | 0.450 | 175 | 0 |
| Mooncake | 20 | 901 | 97.0 | 97.0 | 0.101 | 377 | 0 |
| kvkeep | 85 | 902 | 99.6 | 99.6 | 0.500 | 203 | 0 |
| Mooncake | 20 | 903 | 95.0 | 95.0 | 0.109 | 339 | 1 |
| kvkeep | 95 | 903 | 98.3 | 98.3 | 0.522 | 217 | 0 |
| kvkeep | 95 | 902 | 98.4 | 98.4 | 0.550 | 238 | 0 |
| kvkeep | 95 | 901 | 99.1 | 99.1 | 0.513 | 208 | 0 |
| Mooncake | 24 | 903 | 84.6 | 84.6 | 0.117 | 433 | 2 |
| kvkeep | 95 | 902 | 97.3 | 97.3 | 0.544 | 246 | 0 |
| kvkeep | 115 | 902 | 85.1 | 85.1 | 0.583 | 290 | 1 |

These have a full cache, by `--prefill=7500 --duration=20s`, at cce27b73. The nodes' links were 66, 94, 99 and 99% used. They confirmed [B850](bugs/b850-late-loads-made-all-loads-late.md).

| System | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| kvkeep | 75 | 901 | 98.2 | 98.2 | 0.426 | 224 | 0 |
| kvkeep | 110 | 901 | 73.6 | 73.6 | 0.503 | 323 | 1 |
| kvkeep | 150 | 901 | 39.7 | 39.7 | 0.380 | 338 | 0 |
| kvkeep | 225 | 901 | 19.0 | 19.1 | 0.260 | 348 | 1 |

After its fix, c1a08401 had 98.3, 78.2 and 33.7% at 75, 110 and 225 a second, on another machine. That is 0.426, 0.535 and **0.461 GB/s**, in single runs with 1 s stolen.
So most of the fall is gone, though the last is still 14% under the peak.

## Blocks of 2 to 40 MB

A quarter of the model at ab5a5758, with `--duration=20s --tenants=3 --tenant-skew=0 --tenant-block-sizes=SIZES`.

| Blocks | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| 2 MB | 18 | 903 | 95.2 | 95.8 | 0.748 | 1530 | 0 |
| 2, 8 and 40 MB | 15 | 903 | 90.8 | 90.8 | 0.506 | 1492 | 0 |
| 2 MB | 18 | 902 | 94.6 | 93.1 | 0.689 | 1633 | 13 |
| 2, 8 and 40 MB | 12 | 903 | 100.4 | 98.4 | 0.422 | 929 | 0 |
| 2 MB | 15 | 902 | 96.8 | 96.6 | 0.627 | 1665 | 10 |
| 2, 8 and 40 MB | 12 | 902 | 95.0 | 90.6 | 0.437 | 1277 | 1 |
| 2 MB | 15 | 901 | 100.0 | 99.6 | 0.603 | 973 | 15 |
| 2, 8 and 40 MB | 9 | 902 | 102.7 | 97.7 | 0.358 | 1037 | 1 |
| 2 MB | 15 | 903 | 97.8 | 98.5 | 0.641 | 1293 | 2 |
| 2, 8 and 40 MB | 9 | 901 | 101.3 | 98.4 | 0.342 | 922 | 2 |
| 2, 8 and 40 MB | 9 | 903 | 104.0 | 99.8 | 0.375 | 1269 | 0 |

Earlier runs compared the two at one rate, and suggested 83 to 86%. That was misleading. Between the capacities it is **57 to 59%**, and at most 70% within these steps, against a target of 85%.
The nodes' links are only half used on average where the mixed traffic fails. The cause was not traced, and no limit has been shown.

## Stripes and uplinks

Half of the model at ab5a5758, with `--duration=15s --racks=4 --rack-uplink=1500Mbit`. "Across" is the same build with `--no-rack-labels`, which also ends the choice of near copies and peers. 9037ab12 was not built.

| Stripes | Requests a second | Seed | Of LRU's hits, % | Of found bytes, % | On time, GB/s | p99, ms | Stolen, s |
|---|---|---|---|---|---|---|---|
| Within a rack | 36 | 901 | 54.5 | 56.2 | 1.029 | 1678 | 5 |
| Across racks | 36 | 901 | 46.5 | 48.0 | 0.879 | 1878 | 29 |
| Within a rack | 36 | 902 | 63.2 | 64.6 | 1.126 | 1837 | 3 |
| Across racks | 36 | 902 | 52.1 | 53.2 | 0.928 | 1829 | 2 |
| Within a rack | 36 | 903 | 68.5 | 69.0 | 1.127 | 2126 | 1 |
| Across racks | 36 | 903 | 58.8 | 59.4 | 0.967 | 1911 | 1 |

Labels give 17 to 21% more bytes on time. The rate was a wrong guess, far past both capacities, so neither was found.

## The wire's encoding

The command of [its entry](wire-encoding.md), in turn. Each figure is the primary's CPU in µs a key.

| Traffic | 1cd7f2fc | eb1da7d0 | Ratio of medians |
|---|---|---|---|
| Puts of prefixes, flat out | 10.46, 9.88, 9.65 | 9.84, 9.91, 10.13 | 1.00 |
| Lookups of prefixes, flat out | 0.782, 0.808, 0.786 | 0.803, 0.832, 0.831 | **1.057** |
| Lone puts | 68.8, 58.9, 59.6 | 59.1, 63.0, 60.2 | 1.01 |
| Lone puts and lookups | 56.9, 55.1, 56.2 | 56.1, 57.6, 56.2 | 1.00 |
| Steady mixed traffic, for each put | 77.3, 68.8, 72.0 | 69.4, 75.7, 75.4 | 1.048 |

Lookups are at the limit of 5%: pair by pair they cost 2.7, 3.0 and 5.7% more.

## Other runs on an idle machine

| Run | Result |
|---|---|
| The public trace at `--speed 354` through a kill, at 509380aa: the on-time share, its worst second, and the p99 | 102.1, 102.1, 100.3%; 94.7, 91.9, 91.8%; 31, 39, 41 ms |
| The same at ab5a5758, in turn | 107.0, 106.5, 107.2%; 100.1, 99.2, 99.3%; 23, 25, 24 ms |
| 64 blocks of 2 MB on five cores, at ab5a5758 | 28.7, 26.8, 28.3 ms. [The floor](hand-offs-and-pacing.md#where-it-stands), from that machine's parts, is 19.9 |
| A node's CPU for objects of 8 MB from a drive, under CUBIC and with `--congestion-control bbr` | 0.69, 0.74, 0.65 and 0.83, 0.87, 0.89 s/GB |
| [An upgrade](levels.md) forward, back and forward, at 07db6deb, once | 98.9%, and 90.5% in the worst second |

## On a busy machine

These are of cce27b73 on six shared cores, at load averages of 50 to 140. The first two use the scenes of [tenants' turns](tenants-turns.md) and [spares](spares-on-full-disks.md).

| Run | Result |
|---|---|
| The usable share of a link, for 1 tenant and for 64 | 98, 95, 94% and 97, 95, 94% |
| A hot prefix on time, with room and on full disks | 95.2, 92.3, 100% and 86.8, 99.6, 99.3%. Full disks got only 2 or 3 spares, against 8 or 9 before |
| Puts on small full disks, over their best rate, at 2.5 and 4 times | 0.94, 1.06, 1.05 and 0.83, 1.10, 0.92 |
| The same at a quota | 0.96, 0.77, 1.06 and 0.70, 0.70, 1.12 |
| Opening a disk of 5 million objects | 494, 631, 475, 429, 510 ms, in 407 to 414 MB |
| The worst of 8 racks lost, with one copy and two | 91.2% and 100% |

## Not measured

Time ran out before the masters' rates, a rack's return, Mooncake's other settings and 0.1.0. The first working commit has no shaped links, so it can't run the scale model.
