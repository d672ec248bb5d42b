# Starts and pauses of a large master

**Chosen:** a start merges increments into its snapshot in place of replaying the log, a promotion builds free maps from the merged ranges, and
a snapshot's pages are frozen a few disks at a time. All figures are at 60 million records, from the runs in [put threads](put-threads.md#at-60-million-records):
one master on 10 cores of a busy machine, once each.

## The cold start

The target is 5 s, with at most 700 bytes written for each put. Those pull against each other. Snapshots of over 2 GB must be about 6 million puts
apart, and one thread replays a put in 1 µs.

| Seconds until every disk is open | In all | Loading | From then to the promotion |
|---|---|---|---|
| 0.2.0, soon after a snapshot | 15.8 | | |
| Packed rows, loaded on all cores, with the longest log | 9.6 | 3.2 | 5.9 |
| **With increments** (`c12e7b6`), with the longest log | **3.8** | 2.8 | 0.3 |

Over half of the load is the first touch of memory. In these runs the log before the newest snapshot was short. A start reads and checks that too, which could add about 0.6 s.

| Option | Outcome |
|---|---|
| Rows that leave out what they share with the row before, and sections decoded as tasks | Kept. 80 bytes a record became 33 to 51, and a load of 7 s became 2.3 |
| A denser log, so that snapshots may come sooner | Not built. By arithmetic it leaves 13% to 28% fewer puts to replay |
| Replay in [parallel phases](put-threads.md#parallel-apply) | Not tried again. A freed range is granted again within a few entries, which ends each batch |
| Fold the log into the snapshot, disk by disk | Not built. Whether a command takes effect depends on its key, so this would be a second state machine |
| **Increments** | They hold outcomes, so merging them decides nothing |

An increment holds the records that came, the generations that left, and all of the catalog but its records. It never leaves its master, and the log is kept as
if it did not exist, so consensus only has to start from a later index. It is used only if the master's own log has committed its last entry.

Increments add about 55 bytes a put, so snapshots now follow half of their size in log, and not four ninths. `kvkeep bench policy --puts 4000000` writes 644
bytes a put in chains and 584 alone. The core thread copies each new record once more, which was not timed apart.

A restarted master's policy knows less than after a replay: not the reads since each record was written out, nor the links of the latest chains. Ages are moved
on by the policy's ticks since. What that costs in hits after a restart was not measured.

The simulator compares each catalog that was loaded with the one that its log built, and 7,000 further seeds passed.

## A promotion

A new primary froze every page before it announced itself, and each rebuild then walked and sorted its disk's records. The catalog already keeps each disk's ranges merged,
to refuse overlaps. Every block in that set belongs to a record, so if it holds as many bytes as the records do, it is exact and none overlap. Only otherwise are the records walked.

The sets are shared at a promotion, and copied only if a record leaves before the rebuild ends. The last of 400 disks opened **38 and 39 ms** after the promotion, against a limit of 100.
The old way was not timed at this size. The ballast's disks have few holes. An aged disk has one for every 2.2 records, which will take longer, and was not run.

## Pauses

With every turn of the core thread over 12 ms logged, most were the freeze that begins a snapshot: 12 to 23 ms, though it ran on all cores. The others, up to 45 ms, came together just
after a snapshot ended, probably as tmpfs freed the old one.

A page is now frozen just before its first change, and the rest follow at 2,048 pages a flush. Dumps do the same. Snapshots are also written on two threads and not eight,
so that they take no cores from lookups in bursts. That was not timed apart.

With both, at `2d0a75b`, **the longest turn took 21 ms**, through a fill, all its snapshots, a dump and three floods of puts. The longest lookup took 25 ms beside a flood in prefixes, and **170 ms** beside
lone puts and a snapshot, with the master saturated. No turn was that long, so those lookups waited in their own queue. A master with time to spare, and the other chores, were not run at this size.

## Wrong guesses

- That freezing disk by disk, each before its first change, would do. Lone puts reach every disk within a few batches, so it has to be page by page.
- That increments could fall due by the bytes of their entries. Snapshots count 128 more for each, so under lone callers the snapshot always came first.
