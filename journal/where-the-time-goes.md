# Where the time goes

[The whole fleet](#the-whole-fleet) has the brief's machines and rates, with tiny bodies. The other sections are the scale model, which has real bodies and a hundredth of the links' speed.
The first two are from after the three redesigns of 0.6.0 and before any work on its speed, beside 0.5.0.

## The runs

The scale model ran with the brief's sizes at 45 requests a second, for 30 s through a killed primary: `--tenants 3 --tenant-skew 0 --tenant-block-sizes 2MB,8MB,40MB --rate 45 --duration 30s`.
4de68609 and 39fb52c6 took turns on an idle virtual machine of 32 AMD EPYC cores, with seeds 8101 to 8103. No byte was wrong.

| | 0.5.0 | 39fb52c6 |
|---|---|---|
| On time, in percent of LRU's hits | 99.1, 99.7, 99.1 | **97.7**, 99.7, 98.9 |
| On time, in percent of the found bytes | 97.4, 97.5, 97.3 | **96.0**, 97.4, 97.1 |
| The median load, in ms | 279, 261, 234 | 284, 253, 233 |
| The slowest 1% of loads, in ms | 1,059, 1,081, 1,152 | 1,253, 1,064, 1,011 |
| Loaded, in GB/s | 1.78, 1.68, 1.57 | 1.75, 1.69, 1.56 |
| The nodes' links sending, mean and busiest, in percent | 48 and 60, 46 and 61, 43 and 54 | 48 and 65, 46 and 62, 43 and 54 |
| The workers' links receiving, likewise | 31 and 40, 29 and 38, 27 and 38 | 30 and 40, 29 and 39, 27 and 37 |
| Cores in use, of 32 | 7.7, 7.6, 6.6 | 8.0, 6.8, 6.4 |
| Of LRU's hits, percent cut short | 2.5, 2.5, 2.5 | 3.4, 2.4, 2.5 |
| Of LRU's hits, percent late | 0.1, 0.0, 0.2 | 0.5, 0.3, 0.3 |

The new code is level on two seeds, and 1.4 points lower on the first, whose machine also waited longest for its cores (3.8 s). Three runs can't say whether that is the code.

## The limit

The nodes' links are the fullest resource, at 43 to 48%. If the traffic were even and its mix stayed, they would be full at 94 to 105 requests a second. An earlier study found that 0.5.0 fails at 60.

So the machines mostly wait: the cores are a quarter used, and the disks are in memory. Nearly all lost bytes are loads that were cut short, and the tenant with blocks of 40 MB has the worst share, 90 to 94%.
By arithmetic such a block takes 320 ms over one node's link, uncompressed, so a few loads that meet on one node make each other late while the other links are idle. That points to reading a block in ranges from several sources.

## At 72 a second, before and after the work on reads

`bench replay` now counts each moment of a load toward what its first missing byte waited for. 301ce58b, which has only that and the streaming load, took turns with 78dea9f4 on an idle virtual machine of 32 cores.
The runs are as above, but at 72 a second for 20 s, with seeds 6801 to 6803. No byte was wrong. The first run of 301ce58b was the machine's first, and waited 255 s for its cores.

78dea9f4 has [ranged reads](ranged-reads.md), and also extra copies and writes in parts, so the gain is not that of the reads alone. Two of its changes were then taken back, as that entry says.

| | Before | After |
|---|---|---|
| On time, in percent of the found bytes | 84.8, 94.7, 91.4 | 96.4, 98.8, 98.9 |
| The same, of LRU's hits | 85.1, 96.0, 91.1 | 97.2, 99.8, 98.5 |
| The same, for the tenant with blocks of 40 MB | 74.5, 87.5, 81.7 | 92.5, 96.4, 98.8 |
| The median load, in ms | 309, 262, 324 | 266, 240, 306 |
| p99, in ms | 1,536, 1,241, 1,435 | 1,396, 1,340, 1,532 |
| Cores in use | 14.2, 10.6, 11.6 | 12.5, 11.3, 13.1 |

The rest are means of the three runs. The limit of a load is its bytes through its worker's link, which carries about 167 MB of blocks a second after compression.

| In ms | Typical, before | After | Slowest 1%, before | After |
|---|---|---|---|---|
| MB delivered | 45 | 47 | 74 | 100 |
| The limit | 271 | 279 | 441 | 599 |
| **Measured** | **394** | **359** | **1,635** | **1,716** |
| The start, the lookup and the return | 7 | 5 | 7 | 5 |
| The local cache | 2 | 1 | 2 | 1 |
| Queued at the client | 0 | 0 | 8 | 20 |
| At a node, until the first chunk | 31 | 32 | 168 | 769 |
| On a node's link | 218 | 172 | 1,315 | 593 |
| At a peer, until the first chunk | 27 | 33 | 33 | 56 |
| On a peer's link | 110 | 116 | 103 | 272 |

| Busy, in percent of the time: the median machine, the 90th percentile and the last | Before | After |
|---|---|---|
| Nodes sending | 59, 70, 72 | 65, 75, 76 |
| Workers receiving | 42, 50, 57 | 43, 52, 59 |
| Workers sending | 31, 38, 45 | 34, 42, 48 |

**Why the late loads were late.** Their longest wait was at a node, in its queue or on its link, for 69 to 94% of the lost bytes before, and for 91 to 95% after. Lookups and the client's own queue caused none.
So the typical load is within 1.4 times its limit, and the tail is several loads meeting at one node while the others have room. The nodes' links would be full at about 109 a second, if the traffic were even and its mix stayed.

With blocks of 2 MB at 100 a second, one run had 99.2% of the found bytes on time and 96.4% of LRU's hits. Nodes' links were 75% used, workers' 64%, and 22 cores were busy.

## At 85 a second

These are single runs of 15 s on one seed, of debug builds on a busy machine, through a killed primary. The second has [protected blocks and further lanes](pressing-reads.md). The lanes were then taken back, and the final code was not run at this rate.

| | Before | After |
|---|---|---|
| On time, in percent of the found bytes | 93.4, and 86.0 in a repeat | 90.4, and 90.6 |
| The typical load: MB, its limit and its time in ms | 44, 265, 358 | 42, 253, 387 |
| Of that, at a node and on its link | 39, 168 | 39, 187 |
| At a peer and on its link | 40, 100 | 43, 112 |
| The slowest 1%: MB, limit and time | 107, 640, 1,825 | 72, 429, 1,716 |
| Of that, at a node and on its link | 509, 1,194 | 237, 1,398 |
| Nodes sending, in percent: the median, the 90th percentile and the last | 63, 74, 87 | 64, 76, 81 |
| Workers receiving, likewise | 40, 48, 51 | 41, 51, 54 |

The late loads waited longest at a node for 85 to 96% of their bytes. They are mostly blocks of 40 MB that are read often and [have one copy](pressing-reads.md#what-stands-in-the-way).

## Not measured

Neither capacity is bracketed closely. Busy time is that of the links, and CPU is only a sum over all machines.

## The whole fleet

[One group's slice](slice-of-the-fleet.md) had no groups, no real probes and an eighth of the connections. Do 6,000 clients that each talk to 24 masters and 400 nodes stay on time at the brief's peak, and where does their time go?

**They do not on this rig: 74 to 82% of gets were on time with no fault.** The hosts took half or more of a tenth of the machines, so the rig can't say what a fault costs. It does show where the time goes.

`benchmarks/full_scale.py --groups 8 --nodes 400 --racks 10 --clients 6000` ran the wide build of 31a971ba on 224 virtual machines: 24 of 6 cores for the masters, 100 of 4 for the nodes, and 100 of 6 for the clients.
They are joined by tunnels in user space, with a round trip of 2 ms, and their processors differ by up to a factor of two. Bodies are 512 bytes, since no tunnel carries the brief's, and disks are in memory. A load touched five nodes.
The cache held 57 million objects at the start, and was offered 300,000 gets and 80,000 puts a second. The figures are those of 5,880 clients, since one machine's were late to start and another's files could not be fetched.

| Steps of 15 s, in order | Gets on time, % | Late | Missed | Unavailable | A load's median and p99, ms | A save's |
|---|---|---|---|---|---|---|
| **The limit** | 100 | | | | 6 to 8: a probe, a lookup and a read | 10: a probe, reserve, write, commit and the log's round |
| No fault | 73.7 | 21.7 | 4.6 | 0 | 56, 410 | 140, 1,200 |
| One primary frozen | 74.1 | 20.7 | 5.2 | 0.0 | 54, 500 | 130, 3,900 |
| No fault | 82.0 | 15.4 | 2.6 | 0 | 46, 420 | 99, 1,100 |
| One primary killed, and 200 nodes restarting over 5 s | 58.7 | 27.2 | 3.2 | 10.9 | 69, 2,600 | 130, 2,900 |
| No fault | 78.3 | 19.4 | 1.4 | 1.0 | 51, 1,100 | 88, 3,700 |
| One primary killed, and 200 nodes restarting at once | 70.5 | 22.5 | 2.2 | 4.9 | 57, 1,300 | 110, 5,100 |

The limit counts round trips of 2 ms. So the typical load takes about seven times its limit, where the slice's took under three times. The groups saved 77,000 to 79,000 puts a second in every step, of the 78,400 that those clients offered.

| Half of the machines, 90%, and the last | Half | 90% | The last |
|---|---|---|---|
| Ms from a node's kill until its index is read, spread and at once | 136, 259 | 366, 442 | 605, 692 |
| Until its disk is open | 448, 730 | 1,069, 1,138 | 2,415, 1,854 |
| A client machine's gets on time in the first two quiet steps, % | 85 | 52 | 20 |

| Percent of the time in the first step, likewise | kvkeep's own code | Kernel and tunnel | On disk | Taken by the host | Idle, waiting for messages |
|---|---|---|---|---|---|
| Masters | 7, 10, 11 | 29, 34, 36 | 0 | 20, 53, 55 | 40, 50, 58 |
| Nodes | 10, 13, 18 | 19, 23, 28 | 0 | 14, 48, 65 | 54, 70, 78 |
| Clients | 5, 6, 8 | 16, 19, 20 | 0 | 18, 49, 67 | 59, 78, 83 |

**The last ones were on slower machines.** A client machine's share on time falls with the CPU that its host took (r = -0.87): 87% where that was under 5%, and 48% where it was over 40%.
The slowest tenth of the restarts were on machines that lost 52% of their CPU at the median, where the others lost 7%.

Even unhindered clients lost 13%. By inference they waited for slow machines elsewhere, since a load hears from eight groups and five nodes. So this is a tail, and the cure is to wait for fewer machines:

- **Choosing misses under such jitter.** Nothing was evicted, and the slice missed nothing. The likely cause of the 1 to 5% is a group that answers its probe late and is left out, though it holds the prompt. That is not traced.
- **Probes are most of the masters' packets,** by arithmetic: each group gets eight for each prompt that it carries. Each master handles about 120,000 packets a second, and sending costs four times what computing does.
- **A wave still costs 5 to 11% in keys that are unavailable,** though this build has extra copies. How many objects had one was not counted.
- **Primaries gave up their role 12 times for stalling,** over the 17 minutes. In a fleet where a tenth of all machines are that slow, the next one may be no better.

No byte was wrong. The last read-back of 63,162,748 keys found no miss, but 14,045 keys were unavailable because a node could not be reached within 5 s. They were not tried again.
In an earlier read-back 260 were so, and the one machine that was asked again found all of its keys.

It cost 392 core-hours. The fill was given too little time, and a first run began before 28% of the clients had dialled every node. With the rest, that run was 80 to 86% on time with no fault, 82 to 90% through freezes and 68 to 74% through waves.
