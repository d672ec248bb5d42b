# Where one master group runs out

## The limit is one core

Every put is granted, logged and applied by one thread, which gives the log one order and lets the simulator run it. Only
lookups have left that thread. The figures are in `docs/figures.md`.

The table is of version 0.1.0, which also ran the eviction policy and seals [on other threads](master-tuning.md). What runs out, in order, as the fleet grows. The first three rows were measured, and the rest is arithmetic.

| Resource | At the design fleet | Runs out at about |
|---|---|---|
| The primary's core thread, with one key a request | 80,000 puts and 300,000 gets a second keep it 60 to 80% busy | 1.3 times |
| Cold start and a standby's catch-up, which one thread decodes and replays | 4.8 GB of snapshot, and up to 0.8 GB of log | 1.2 times, for a 20 s start |
| System calls for one-key requests, on 12 threads | 460,000 messages a second each way keep them 60% busy | 1.6 times; batched calls put it off |
| The master's disk: 200 bytes of log a put, and six times that in snapshots | 110 MB/s, or 10 TB a day | 2 times, for endurance |
| Connections: each client and node keeps one to every master | 6,400 | 5 times (`--max-connections`) |
| Memory | 7 GB | Slots are 32 bits: 4 billion records, in 450 GB |

## Why there is still one group

One thread misses two targets: 400,000 evicting puts a second, and a third of its time at the peak in lone keys. Its profile is flat
([master tuning](master-tuning.md#a-second-pass)), so only more threads could meet them. Several groups in the same processes
would give those. They need a rule that sends each key to one group, and neither rule that we found is worth its price.

**By the key's hash** every call works, but each group sees only some blocks of a chain, and one group's eviction makes the others' later
blocks useless. `866085d` tried that in the policy's benchmark. These are hit rates in percent on the public trace, with four disks, as the
mean of three seeds:

| Capacity, of all blocks | 2% | 5% | 10% |
|---|---|---|---|
| One group | 15.5 | 23.5 | 29.9 |
| Two | 14.4 | 21.6 | 28.8 |
| Four | 12.0 | 19.6 | 28.1 |
| LRU | 7.9 | 19.6 | 27.9 |

Two groups could meet the first target, and lose 4 to 8% of the hits. The second needs four, which lose 6 to 23%: nearly all of the lead over LRU from 5% up. A prefix would
also lie on four times the disks, and a lent disk could hold only a quarter of its worker's keys. No server was built this way.

**By the chain's head** the hits stay, but `get`, `put` and `remove` name a key without its chain. The same key could then be saved in two
groups with different bytes, which breaks promise 1 unless the groups agree on each put. The design below avoids that by changing what a key is.

Threads within one group were worked out from the profile, and [built only later](put-threads.md). Running the policy beside the grants could give at most 1.4 times, and needs
the hand-offs that made version 0.1.0 hard to follow. Applying the log on a third thread could give 2.6, and the primary would then read a catalog that is ahead
of the changes that it has seen.

**Chosen:** one group. It takes 1.3 to 3.5 times the design's puts in prefixes, which is how engines save. It has no slack at the design's peak in lone keys, and at 60 million records
falls short of it.

## Where a group ends with runs

These are single runs of `kvkeep bench fleet` with `--ballast-disks` and `--idle-connections`, at load averages of 60 to 160 on 32 cores. A process there may have 20,000 files open, so 30,000 connections were not tried.

| Size | Measured |
|---|---|
| 432 million blocks in runs of 24, one master | 37 bytes a block after the fill, and 34 after a start. A snapshot takes 9 to 10 s, and the folder 16 GB. The slowest lookup took 18 ms beside evicting saves, and 60 through a snapshot. A cold start took 6.6 s |
| 800 million blocks, with no I/O (`bench policy --puts 42000000 --run-blocks 24`, stopped after five minutes of evicting) | 28.3 GB, or 35.4 bytes a block, for a target of 32. The count is what its record limit of 200 million allows. The structures add up to 31.6, and the rest was not traced |
| 2,000 disks and 4 million records, three masters | All disks were open 0.4 s after a kill and 1.1 s after a freeze, with half of them remounting |
| The same with 18,000 idle connections, one master | 110,000 evicting puts a second. Each connection takes 24 KB, and all of them half a core. A status is 1.5 MB, and takes 110 ms |

Neither disks nor connections broke anything. What runs out, in order, by arithmetic from those:

| | Runs out at | At 13 billion blocks |
|---|---|---|
| A cold start of 15 s. One thread reads the snapshot | 1 billion blocks | 200 s, and as long for a standby's load |
| Saves, on [one thread](run-speed.md) | 4 times the agent fleet's 156,000 a second | |
| Memory, at [256 bytes a record](bugs/b823-the-record-limit-overfilled-memory.md), with a run of 24 counting as six | 6 billion blocks in three quarters of 512 GB | 830 GB, on a machine of 1.1 TB |
| `--max-records`, which stops at 4 billion | 16 billion blocks | |
| `--max-connections`, 32,768 by default | 30,000 clients and 2,000 nodes just fit | |

So starts and memory call for groups before speed does. Sixteen groups would each hold 800 million blocks, and start in 13 s. Each takes 28 GB when it has just filled, and the default limit allows it 51 GB, on a machine of 68. They take all that is listed below, and one thing more: a lone `get` or `remove` of a packed block names no chain, so its key must carry its route.

## Ten times the fleet, on paper

That is 60,000 workers, 4,000 disks, 600 million records, 800,000 puts and 3 million gets a second.

**Sixteen independent groups, each with its own disks.** Each then carries 63% of today's peak. A group is today's cluster,
unchanged: a namespace belongs to one group, so allocation, fencing, reports and every promise stay inside it, and there is
no transaction across groups. One machine can host several groups' masters, since each group is bound by one core.

- **A prefix lives in one group**, or one lookup would become 16. The client picks the group from the digest of the
  chain's first block, by rendezvous hashing over a list of groups. A lone key is a chain of one.
- **A shared system prompt breaks that**: all its conversations would land in one group. So blocks past a fixed depth, say
  16, are routed by the digest of the block at that depth. A lookup goes to at most two groups, in parallel. The first 16
  blocks of a popular prompt are hot, which extra copies already serve, and cost their group lookups but no puts.
- **A bare `get` or `remove` of a chained key** would not know its group. The key must carry its routing digest, which the
  engine adapters can add, since they derive every key from its chain.
- **Changing the list moves no data.** One key in 17 misses when a group is added, and its old copy ages out. That is safe
  only if the old copy can never be read again, since it may have been removed in the meantime. So the list has a version,
  each range of the hash remembers the version at which it last moved, and that number is part of the key's digest. Groups
  refuse a client with an older list before the new one is used.
- **Connections** would be 60,000 workers times 48 masters. Workers would keep a link only to each group's primary, and learn
  of a failover from a per-host agent that all its workers share. That also batches their one-key requests.
- **A lent disk** belongs to one group but takes all of its worker's puts. It would be cut into one namespace for each group,
  or lending would be kept to clusters of one group.

Rejected on paper:

| Option | Why not |
|---|---|
| Shard keys across groups that share every disk | Each disk needs 16 fences and 16 reports, and its space can't follow demand |
| Shard the primary across threads by namespace | Gains perhaps three times, as the key index and the log stay shared, and gives up one deterministic order |
| Serve lookups from standbys | Gets are a small part of the core thread's time, and standbys must apply every put anyway |
| Log a chain as one record | The best next step inside a group: up to 32 times fewer records and extents. It changes eviction and the disk format |
