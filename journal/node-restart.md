# A node's restart

**Chosen:** rows in flat arrays, two sorted maps of six bytes an entry, a load on up to 16 threads with direct I/O, and reports that send digests.

## The problem

A node with 5 million objects took 3.8 to 5.0 s from a kill until its disk was open, and 1.3 GB. Of that, 2.7 to 3.3 s went to a box, a hash entry and a tree entry
for each object, on one thread. The report took the other 1.0 to 1.6 s. With half of the nodes away nearly every prefix is cut, so the targets were 0.5 s and 400 MB.

## The roofline

The slots are 640 MB. That is 0.11 s from a drive of 6 GB/s. This machine's shared virtual drive took 0.51 s for 16 direct readers, so no load could meet the target there.
The load now takes 1.3 s of user CPU, which is 0.08 s on 16 cores. A drive is therefore the limit, and only a smaller slot would move it: half of a slot is for extents that few objects have.

Memory is 56 bytes for a row and 12 for the maps, so 340 MB, beside 32 MB for an empty node.

## The index

| Option | Outcome |
|---|---|
| Map the file, and serve from its slots | Not built. It takes 128 bytes an object, and a bad sector would be a signal under the node's lock |
| Keep only a hash of each name | Not built. It saves 24 bytes, but the node must name keys to the primary without reading its disk |
| A hash table by generation | Not built. It is rebuilt whole when it grows, and reports would need a sort |
| **Sorted arrays under a small tree, by generation and by block** | One structure serves both. Its arrays are built apart, and an insert moves part of one |

Entries that overlap or share a generation are found in one pass over each map. Only those go through the old rule, latest first.

The first version gave each segment its own arrays, and each task its own scratch space (7db97a78). The guess was 375 MB, and it peaked at 583. The allocator keeps what many threads
take in small pieces, in huge pages. With one allocation for each column and for the scratch space, the peak is 438 to 450 MB. With huge pages off it was 400, so the rest is still the allocator's.

Nodes with no masters read one file of 5 million entries on ext4, a fifth of them replaced at random. The builds ran alternately, three times each. The machine's load average was over 300,
so only CPU time and memory say much.

| | Trees | Flat |
|---|---|---|
| CPU, user and system | 6.0 to 7.3 s | 1.55 to 1.74 s |
| Peak memory | 1,353 to 1,354 MB | 443 to 449 MB |
| Elapsed | 17 to 34 s | 1.7 to 2.3 s |

## The report

Ranges are of generations, not offsets, since a generation alone names a copy, and the primary can sort 8 bytes a record. The node cuts a range every 256 copies.
Fixed bounds would give an old disk a digest for nearly every copy. A digest is 128 bits of BLAKE3. A sum of hashes would spare the primary its sort, but is not collision resistant at that width.
A disk that fits one page lists it, which saves a round trip.

The primary freezes the records once, and compares digests and then lists with that same view, in jobs. So the outcome is a whole report's. A model test holds it to that, and so does the simulator
(`nodes/reports.rs`). That oracle at first objected to a copy that had been adopted and had no record by the time that its disk opened. It now skips that one check for a mount that adopts.

Judging a file's age also walked all of its disk's records, twice, on the core thread, after any kill under load. Each page of records now knows its highest generation, and only the latest pages are read.

## From a kill until the disk is open

`kvkeep bench restart --masters 1 --dir /dev/shm`, with 1,000 removals that the node has missed. These runs were before the change to large allocations.

| Disk | Load average of 32 cores | Open, ms |
|---|---|---|
| Filled once | About 150 | 547, 411, 348, 428, 410 |
| 40% replaced at random | About 150 | 1,068, 890, 920, 646, 901 |

An aged disk costs more, since its slots and records are in no order. A run on an idle machine gave nothing: with three masters on a drive the fill outlasted its time limit.

The final code was then run with one part switched off at a time, in turn, on a disk with 20% replaced. The load average was over 500.

| | Index load, ms | Mount to open, ms | Kill to open, ms |
|---|---|---|---|
| Everything | 548 to 742 | 209 to 385 | 851, 1,181, 874, 829 |
| A whole report | 523 to 926 | 479 to 1,453 | 1,052, 2,409, 1,079 |
| One thread | 1,300 to 3,618 | 221 to 332 | 2,809, 3,920, 1,600 |
| No direct I/O, which gains nothing on tmpfs | 499 to 736 | 161 to 352 | 789, 1,145, 831 |

The node then held 407 to 454 MB.

On an idle machine, with 40% replaced and the file on tmpfs, the disk opened in 313, 322, 311, 316 and 325 ms. That meets the target, and leaves room for the 0.11 s of a fast drive.

The memory still misses it. The allocator kept the load's scratch space, since an idle node allocates nothing that would set off a purge. The node now asks for one after its start.

| | Held, MB | Peak |
|---|---|---|
| No purge, 20% replaced | 440 to 461 | The same |
| **One purge,** in the idle machine's runs | 410 to 420 | 447 to 458 |
| Every free is purged at once, 20% replaced. Not kept, since every later free would pay | 389 to 391 | 424 to 431 |
| No huge pages, 20% replaced. Not kept, since the chunk buffers need them | 398 to 399 | The same |
