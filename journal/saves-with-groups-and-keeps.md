# The masters' limit on saves, with groups and with keeps

Model-written. **Every figure here is from a machine of 32 cores at a load average of 50 to 150,** so none is a headline. The microseconds are CPU time of
the primary's core thread, which a busy machine inflates less than it lowers a rate.

## The benchmark

`kvkeep bench fleet saves` runs real masters, with their logs and placement, behind stub disks and writers. There are no bodies, probes or TLS. It fills the disks, times three spells of
evicting saves, and looks up the latest saves, also after a cold start. The ballast of `bench fleet` would not do: it lends its disks, so nothing is placed, and it has one copy.

| One master for each group, and 400 disks | Measured | The primary's core thread got | Target |
|---|---|---|---|
| Two copies, eight groups, 16 million records | 176,000, 222,000 and 330,000 puts a second | 48% of a core | 240,000, at 120 million |
| Runs of 24, eight groups, 58 million blocks | 1.6 to 2.0 million blocks a second | 44% | 3 million |
| The same in one group, 48 million blocks | 0.63 to 0.76 million | 90% | |
| One copy, one group, 2 million records | 114,000 to 122,000 puts a second | 88% | |
| A cold start with 48 million blocks | 2.4 and 3.3 s | | 15 s for 800 million |
| A cold start with 144 million | 26.7 s | 30%, just before | |

Both rows of eight groups were short of CPU, and not of anything in the masters. Neither has been run at full size or on an idle machine.

## What a keep costs

A kept put took 19 to 23 µs in chains, where a plain one takes 7.4. 80,000 a second allow 12.5. The guess was that `Bounds::of` was the hot spot. In chains it was 1% of the samples.
The cost was B-trees. An object's charges were a tree of their own, built twice and merged into two more. Its name went into four others.

| µs for each kept put, in alternating runs | Lone keys, 600,000 records | Chains of 32, 600,000 records | Chains of 32, 2 million records |
|---|---|---|---|
| Before | 41.1, 32.4, 35.4 | 28.2, 19.0, 20.7 | 22.8, 22.0, 21.4 |
| `05b3d36d`: lists and hash tables, and reading ahead for a batch of keeps | 28.1, 25.3, 29.4 | 16.8, 17.9, 14.6 | |
| `6281f596`: one walk of the disks for each state of the log, one charge for a request, and changed pins sorted off the core thread | 19.2, 19.3, 21.6 | 15.4, 18.9, 15.2 | 18.4, 14.5, 12.5 |

At 600,000 records the faster builds reached the bound on keeps in some runs, and refused saves count as cost there. At 2 million nothing was refused. The two runs that got a whole core
kept 67,000 and 73,000 a second, against 44,000 for the one such run before. **So 80,000 is not reached.** The parts of each commit were not timed apart.

What stands in the way is that a keep is two more log commands for each object, and its end another look at its record and pin. In the profile of the first commit, applying them and
the sorted set of ends were about a tenth, and the two surveys of the request's keys another tenth. One command for a whole request would remove most of that, and needs a new stored format.

## The cold start

It was profiled and not changed. At 48 million blocks, on two to four cores, it spent 0.2 s before it read anything, 1.4 s reading and checking the snapshot and its increments, 0.6 s building the index, and 1.1 s
replaying the log's tail on one thread. The index is built on all cores, but the snapshot is one stream. 800 million blocks are 14 GB of keys, so that stream needs about 1 GB/s just to meet the target.

With its scheduling priority raised on a busy machine, a master read and loaded a folder of 96 million blocks in 1.5 s, on 3 to 13 cores. The folder had a snapshot of 1.6 GB, 0.5 GB of increments and 1.1 GB of log.
Checking the files took 0.4 s, the records 0.2, the one stream of runs 0.4, and the index 0.5. In proportion, 800 million blocks would load in about 12 s, and the log's tail adds about one more. That is arithmetic, and no run.

## Four groups over one, in the scale model

With half of the disks, sessions and local caches, for 15 s through a killed primary. Each is one run.

| Requests a second | One group, on time | Four groups |
|---|---|---|
| 40 | 99.8% | 99.8% |
| 60 | 98.4% | 97.5% |
| 60, another seed | 19.4%, as the load average rose from 56 to 124 | 98.3% |
| 80 | 96.8% | 90.9% |

Capacity is therefore at least 80 with one group, and between 60 and 80 with four, so **95% is not shown.** A likely cause is that a prompt lies on two of its group's four nodes, where one group
spreads it over four of sixteen. That was not tested.
