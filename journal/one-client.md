# How fast can one client load and save?

**Chosen:** a large write goes in parts over several lanes. A disk file in memory is read by the lane that sends it, a read goes first to idle lanes, and short
records share a send. Long loads then run at the speed of a bare loop. **Two targets are missed:** 0.65 of Mooncake's time for blocks of 630 KiB, and Mooncake's time for a get of 4 KiB.

Unless marked, figures are from one session on an idle virtual machine of 32 AMD EPYC threads, 16 at each end, with TLS over veth and four nodes on tmpfs.
`benchmarks/one_client.py` has the systems take turns call by call. A cell is the median in ms, and then CPU seconds a GB on the nodes and in the client.
The trials are at ee77651d, behind `TRIAL_` variables, and `benchmarks/trials.sh` there runs them. "Before" is 86290b07, whose data path is 0.5.0's.
Variants that can't affect a call differ by up to a tenth, so that is the noise. Reads were not yet cut into ranges.

## A fair Mooncake

The comparison had used Mooncake's older transport. `hp_tcp` gains with every connection, which the first look at it, with one, had missed.

| Connections to a node, and threads | Load 1,100 × 630 KiB | Save | Load 1,100 × 112 KiB | Save | Get 4 KiB |
|---|---|---|---|---|---|
| Older TCP, 4 | 187 | 492 | **45** | 113 | **0.39** |
| `hp_tcp`, 1 and 4 | 215 | 214 | 73 | 91 | 0.41 |
| 2 and 8 | 138 | 151 | 62 | 66 | 0.47 |
| 4 and 16 | 96 | 108 | 62 | **63** | 0.45 |
| 8 and 16, now the default | **74** | **91** | 61 | **63** | 0.46 |
| Valkey, a Python thread for each of 4 nodes | 134 | 202 | 29 | 58 | 0.15 |

No one setting is best, so compare with the bold figure of each column. More than 8 connections were not tried. Valkey's loads cost 0.48 and 0.33 s/GB,
which is the floor for TCP with no check, cipher or disk. Its times are bound by one thread a server.

On slow links the transport hardly matters. In a small scale model (4 nodes, 7 requests a second, one seed, a busy machine), 98.9% of found bytes were on time with `hp_tcp`, and 99.6% with the older one.

## Where a load's time went

`kvkeep bench floor` is the limit: the same read, two checksums, two AES passes and decode, on blocking sockets. A profile of both showed the client at the bare loop's cost already.
The node's gap was in three places. A disk thread copied up to 4 MiB ahead into memory that was in no cache. The lane's checksum then fetched it from another core, at twice
the cost. And each I/O woke two threads.

| Load | 1,100 × 630 KiB | 1,100 × 112 KiB | 256 × 16 MiB | 1 × 40 MB |
|---|---|---|---|---|
| Before | 71.6, 1.04, 0.65 | 24.1, 0.86, 0.55 | 321, 1.02, 0.75 | 15.7, 0.99, 0.66 |
| **All changes** | 63.3, 0.70, 0.56 | 23.7, 0.63, 0.52 | 242, 0.72, 0.66 | 13.5, 0.75, 0.65 |
| Without reading memory in place | 77.5, 1.04, 0.62 | 24.9, 0.88, 0.54 | 335, 1.03, 0.74 | |
| Without gathered sends | 65.1, 0.69, 0.57 | 22.0, 0.68, 0.54 | | |
| Without idle lanes first | 67.4, 0.68, 0.57 | 23.2, 0.63, 0.52 | | 14.7, 0.76, 0.66 |
| With 32 streams | 62.6, 0.73, 0.57 | 23.8, 0.65, 0.54 | 237, 0.76, 0.70 | 15.4, 0.79, 0.72 |
| The bare loop | 58.7, 0.70, 0.54 | 15.8, 0.69, 0.54 | 235, 0.69, 0.57 | 12.1, 0.80, 0.62 |
| Mooncake | 73.5 at best | 45 at best | 339 with 4 connections | 39.5 |

- **Reading memory in place is nearly all of the gain, and it is only for disk files on tmpfs.** A drive still needs its threads. Its DMA spares the copy, but the checksum still
  reads cold memory. No drive was measured here. [An earlier trial](hand-offs-and-pacing.md) without disk threads gained little, because it still read ahead.
  The gain comes from reading one chunk, just before it is sealed, into the thread's own buffer.
- **Gathering** saves 8% of the node's CPU for short blocks, and no time.
- **Idle lanes first** is within the noise here, though it was ahead in four of five shapes. It stays because capped flows need it: one lane's read-ahead is as large as a slow peer's whole window.
- **Sending a request from the caller's thread,** to spare one wake-up, gave 1.02 ms against 1.04 for a get of 4 KiB. It was dropped.
- **Sending without a copy was not built.** Clearing and filling the socket's pages is 12% of a node. But veth turns `MSG_ZEROCOPY` into a copy, so no gain can be measured here,
  and `vmsplice` never says when a buffer is free. It needs a real network card.

With reads in ranges, on a busy Intel machine, loads took 1.12 times the bare loop's CPU for blocks of 630 KiB and of 16 MiB, and 1.21 for twenty of 2 MB. The old code took 1.29, 1.20 and 1.31.

## A write in parts

A put of 40 MB used one lane, and so one core at each end. Chunks are stored end to end at any length, so a part's first byte lies anywhere in a disk block.

| Design | Verdict |
|---|---|
| Take chunks from any lane, and put them in order on the node | Not built. It adds a copy on one thread, and a slow lane makes the node hold all that the others send |
| Pad each part to a disk block | Not built. It changes the format on disk |
| A part repeats the end of the chunk before it | Not possible with `encrypt`, whose nonces are random |
| **The client says where each part begins, and the node writes the shared blocks** | Chosen. The bytes on disk are those of a whole write, which a property test compares |

| Save | 20 × 2 MB | 1 × 40 MB | 256 × 16 MiB | 1,100 × 630 KiB |
|---|---|---|---|---|
| Before | 23.4, 0.90, 1.03 | 38.6, 0.70, 0.95 | 545, 1.07, 1.10 | 124, 0.85, 0.91 |
| Parts of half a lane's share of what no lane had taken | 21.5, 0.92, 1.02 | **24.8**, 0.88, 1.01 | 626, 1.20, 1.12 | 117, 0.98, 0.95 |
| Mooncake | 17.3, 0.66, 1.29 | 39.3, 0.51, 1.88 | 636, 0.53, 0.96 | 91 at best |

So one large put takes 1.06 times as long as twenty small ones did, where it took 1.65. But long saves lost 15%, in a median of only two. Lanes take writes as soon as they have credit,
so little is ever untaken, and that rule cut every write. A part is now a lane's share of all the writes under way, which leaves them whole once each lane has one. On a busy machine
that rule saved 64 × 16 MiB in 0.97 of the old time, and 40 MB in 0.64. It has not been timed on an idle one.

## Lanes where flows are capped

A session got a lane for each 400 MB/s, so a flow that was capped below that never earned a second. No reading of one flow tells a cap from a full link.

| Rule | Verdict |
|---|---|
| Add a lane when each carries about the most that one ever has | Not built. A full link then keeps a needless lane for good, and [more flows resend more](lanes.md#how-many-lanes) |
| A trial for each session | Not built. A session's rate doubles whenever a neighbour ends, which would pass for a gain |
| **A trial for the whole client, against the best rate that it ever had** | Chosen. On a full link no trial can beat that. It misses one far node among near ones |

The 400 MB/s rule stays for fast links, where it widens a session within one load, and a trial takes over a second.
With `--bond 500mbit --flag=--link=3Gbit --shapes 64x2MB` and one node, on a busy machine, saves went from 0.086 to 0.41 GB/s. The loads that followed went from 0.088 to 0.52, which is 98% of the link.

Trials must cost nothing where the links are full. Two pairs of runs, side by side on a busy machine, had 4 nodes and 8 workers on links of 1 Gbit/s, at 17 requests a second.
The first pair also differs by ranged reads and extra copies.

| | Found bytes on time | Segments resent |
|---|---|---|
| Without trials | 95.0% | 0.48% |
| With them | 94.9% | 0.90% |
| With them, on later code | 98.5% | 0.54% |
| That, and lanes are given up once one would carry the traffic | 98.9% | 0.55% |

The guess for the second row was that lanes earned during the prefill, which has no limits, had stayed. The last row's rule prevents that, and a story tests it. But the third row lacks the rule
and did as well, so the guess is unproven.

## One node with eight disks

| GB/s | Eight nodes | One node with eight disk files |
|---|---|---|
| Eight clients get 8 MiB (`bench io`) | 10.3 | 10.9 |
| They put | 6.8 | 7.0 |
| One client loads 64 × 16 MiB | 10.8 | 8.0, and 7.0 before |

The host took part of the cores in that run. One client has at most half of its `streams` as lanes to one node, which is probably its limit there. A node now has up to 16 threads for
each disk, and not 16 in all, which was not timed.

A later run confirmed that limit. It had a debug build on a busy Intel machine, and took the median of 15 loads of 40 × 16 MiB.

| | Time | Over eight nodes', turn by turn | CPU over the bare loop's |
|---|---|---|---|
| Eight nodes | 90 ms | 1 | 1.18 |
| One node with eight disk files, and so 8 lanes | 116 ms | 1.34 | 1.11 |
| That, with `streams=32`, and so 16 lanes | 97 ms | 1.09 | 1.13 |
| The bare loop | 85 ms | 1.00 | 1 |

The default is unchanged. With four nodes, 32 streams gained nothing above, and one block of 40 MB took 15.4 ms against 13.5. A limit that rises only while one node has all of a client's transfers is not built.

## Each interface

One run with a debug build, three cores at each end and two nodes. The load average was over 100, so times varied by half, and these are the client's CPU. C is a thin layer over Rust, which was not timed apart.

| Microseconds of CPU for a call | C | Python | Queue | asyncio |
|---|---|---|---|---|
| Get 1 KiB | 650 | 760 | 700 | 980 |
| Put 1 KiB | 1,290 | 1,270 | 1,210 | 1,500 |
| Get 300 KiB | 850 | 1,030 | 960 | 1,260 |
| Load 700 × 9 KiB | 8,700 | 9,500 | 9,400 | 9,700 |
| Save 700 × 9 KiB | 12,200 | 13,000 | 13,200 | 13,600 |
| Save 37 × 3 MB | 103,000 | 106,000 | 101,000 | 106,000 |

The widest gap is asyncio's 200 to 400 µs on a short call. That includes starting and stopping the event loop, which the benchmark does for each call, so it was left. The run's time limit cut off the loads of 37 × 3 MB.

## What stands in the way

- **Long loads** are bound by CPU: the bare loop itself reaches only 18.3 GB/s on these threads, and takes 0.80 of Mooncake's time for 630 KiB. The target of 0.65 needs fewer passes than the promises allow.
- **Blocks of 112 KiB** take 8 ms more than the bare loop at the same CPU. In a profile on a busy machine, the thread that hears the masters spent 1.7 ms on each load before and while its reads began.
  The rest is probably the other serial steps: 1,100 keys and buffers from Python, and the lookup.
- **A get of 4 KiB** takes 1.02 ms against Mooncake's 0.66 in the same turns, and took 1.15. With one master it takes 0.72. So the gap is the round in which a primary confirms that it still leads,
  which Mooncake's lone master has not. Only a lease on clocks would remove it, and safety must not rest on one.
- **Saves** of many blocks cost the nodes about twice Mooncake's CPU, for the cipher, the checksum and the copy into the file.
