# Parity or extra copies?

This entry is model-written. The prototype is at e0748fa1, and 66f48f6b takes it out again. Its design is in `core/protocol/parity.rs` there, and `benchmarks/parity.py` runs the comparison.

**Chosen: extra copies.** Parity works, and is 4 to 6 points better through a lost or slow node when blocks are large and disks tight. But it costs 7 to 13% of the public trace's hits in a tight cache, where extras cost at most 1.2%.
It takes a quarter to two thirds more CPU, raised no capacity, and can't hide one rack of four. With blocks of 2 MB it was no better.

## The problem

A prefix ends at its first gap, so a lost or slow node costs hits. [Extra copies](extra-copies.md) cover only objects that have been read, and a busy or tight cache makes few.
Parity covers every object for a quarter more space and writes, and spreads a block over four links. A fluid model had put it at 99.6 to 100% through a lost or slow node. Nobody had run it.

## What was built

| Part | How |
|---|---|
| Sets | Each node's drive is five equal files. The first is an ordinary disk, and its grants also hold on one file of each of four other nodes. So 16 nodes have 16 overlapping sets, and an object has one record and one eviction |
| Slices | A block's chunks are cut into four consecutive slices. The parity is the XOR of the chunks as they are stored, compressed and sealed, with their lengths and checksums. Its place rotates with the object's id |
| Writes | The client writes all five. A save may go without one member that fails, or that takes twice as long as the others and 250 ms more |
| Reads | Each of the four reads has two "copies": its own slice, and the one that is left over. So the rules that choose among copies, leave a queue and leave a slow node pick any four of five |
| Mending | Every chunk that comes is XORed into its row's sum, so the parity can stand in at any moment and nothing is read twice. A mended chunk must pass its own checksum before it is decoded |

Local caches and peers hold whole blocks, and work as before. The prototype is about 650 lines. Every replay checked every byte, and none was wrong. A whole model's clients mended 10 to 22 GB in each run, its prefill included.

| Left out or simplified | Whom that favours |
|---|---|
| Slices are whole chunks, and each member is padded to the parity's size. Blocks of 2 and 8 MB so take 1.31 times their space and writes, and not 1.25 | Extras |
| Lookups name no member that is away, lacks its slice or is slow, but for the first. A client finds out by trying | Extras |
| A set whose first member is dead takes no saves | Extras, slightly |
| Hot objects get no further copies | Extras |
| Four members have no fence, quarantine, report or heartbeat. They serve straight after a restart, and a set is read once three quarters of all disks are open | Parity, through a failover or a restart |
| Nothing rebuilds a slice. The runs end 10 s after their fault | Parity: a real rebuild reads four bytes for each that it writes |
| Blocks under 1 MiB get no parity, and were not measured | Parity: their slices would be tiny |
| Disks are in memory, so four times as many I/Os cost nothing | Parity |

## Figures

All are the [scale model](../docs/benchmarks.md#capacity) on the same raw disks, for 20 s. A cell has the share of a fault-free LRU's hits that came on time, in percent, and then the share of the bytes found.
The first can pass 100, since bodies compress and the policy beats an LRU. "Tight" disks have 1,600 MiB and "roomy" ones 3,200. "Mixed" blocks are 2, 8 and 40 MB. **Each cell is one run.**

### Capacity, on an idle machine

These are release builds of e0748fa1 without link-time optimisation, on 32 virtual cores, with mixed blocks and tight disks, through a killed primary. Cores are the clients' and the servers'.

| Requests a second | Seed | Parity | Its cores | Extras | Their cores | Found on time by size, parity | The same, extras |
|---|---|---|---|---|---|---|---|
| 72 | 9301* | 96.4, 97.6 | 21.2 | 39.8, 41.2 | 12.8 | 96, 98, 99 | 44, 39, 40 |
| 72 | 9302 | 88.8, 89.8 | 20.9 | 96.0, 95.3 | 16.0 | 82, 93, 96 | 98, 96, 91 |
| 85 | 9301* | 74.9, 77.6 | 23.0 | Out of time | | 64, 86, 89 | |
| 85 | 9302 | 74.3, 76.3 | 24.7 | 90.9, 91.2 | 19.7 | 59, 85, 89 | 97, 95, 77 |

\* The machine waited 960 s for its host's CPU in these runs, and 3 s in the others. So the first seed compares nothing.

Parity helps the largest blocks and hurts the smallest, and misses 95% at 72 where extras meet it. It is probably short of CPU there, which was not traced. One run at 72 on the busy machine, below, had it ahead.
Six more replays with a slow node or no fault ran two at a time there, and ended with no output, perhaps for lack of memory. So no fault of a node has an idle figure.

### On a busy machine

These shared 32 cores with builds, at a raised priority. The tight ones ran two at a time, as parity with extras and one copy with two. They are from before 12a99155, which steers reads off a slow disk, unless marked †. Those also have the handicap that was taken back.

| Traffic and disks | Fault | Parity | Extras | One copy | Two copies |
|---|---|---|---|---|---|
| 2 MB at 45 a second, tight | None | 99.3, 99.1 | 100.2, 99.8 | Starved: 91.1, 91.0 | Starved: 75.8, 78.6 |
| | A node is killed | 98.7, 98.8 | 100.0, 99.8 | 98.1, 99.7 | 96.5, 99.5 |
| | A node is slow | Starved: 19.8, 20.2 | Starved: 63.6, 64.2 | 90.3, 89.8 | 95.6, 99.3 |
| | One rack of four is killed | 93.4, 93.4, with the primary in it | 97.8, 99.7 | | |
| Mixed at 25, tight | A node is killed | 102.2, 99.9 | 98.2, 99.2 | | |
| | A node is slow | 102.0, 100.0 | 96.3, 93.3 | | |
| 2 MB at 45, roomy | A node is killed | 99.2, 99.8, debug build | | | |
| | A node is slow | 98.6, 99.4, debug build | | | |
| | A node is slow † | 96.3, 97.3 | 98.6, 99.1 | | |
| | One rack of four is killed † | With three slices: 98.8, 99.8 | 98.1, 99.9, with the primary in it | | |
| | One rack of eight is killed † | 98.9, 99.5 | | | |
| Mixed at 72, tight, debug build | The primary is killed | 98.9, 99.5 | 96.9, 96.4 | | |
| Mixed at 85, tight, debug build | The primary is killed | 92.4, 95.0 | 94.0, 94.2 | | |

"Starved" runs lost most before any fault, while the machine was short of CPU or memory. They say only that the design which needs more CPU falls further.

| With 2 MB at 45, tight, and a killed node | Parity | Extras | One copy | Two copies |
|---|---|---|---|---|
| The clients' cores | 6.2 | 4.5 | 4.8 | 5.6 |
| Bytes into the nodes for each byte saved, which compresses to 0.71 | 0.93 | 1.33 | 0.72 | 1.46 |
| The same, over one copy's | 1.29 | 1.86 | 1 | 2.03 |
| Use of the nodes' links outward | 42% | 50% | 36% | 35% |

The XOR is under 2% of all CPU in a profile of a small model. What stood out there was waking threads, for four times as many transfers, and copying.

### What the room costs

This is the public conversation trace, with `kvkeep bench policy --disks 16 --evict-ahead` at four fifths and at half of each size. The extras' column is from `examples/extras.rs`. Each is in percent of the hits with one copy.

| Blocks | Hit rate with one copy | Parity | Extras | Two copies |
|---|---|---|---|---|
| 2,000 | 8.9% | 87.5 | 98.8 | 62.0 |
| 5,000 | 16.7% | 86.5 | 100.5 | 62.0 |
| 10,000 | 23.6% | 88.9 | 98.8 | 70.9 |
| 20,000 | 30.1% | 93.1 | 99.1 | 78.2 |
| 50,000 | 35.5% | 97.6 | 99.2 | 90.0 |
| 100,000 | 36.3% | 99.3 | 99.7 | 97.9 |
| 200,000 | 36.6% | 100.0 | 100.0 | 99.0 |

The scale model hides this, since even its tight disks hold nearly all that is read again.

### Racks

A set of five in four racks has two members in one of them. So a lost rack takes a quarter of the sets whole, which is as much as it takes of single copies, and leaves the others with no choice of reads.
Parity needs five racks, or three slices at a third more space, and both of those hid a rack. A prefix also no longer keeps to one rack.

## Each part by itself

| Mixed at 72, debug builds | Found on time, of blocks of 2, 8 and 40 MB | Of LRU's hits |
|---|---|---|
| Extras | 99, 99, 88 | 96.9 |
| Blocks are cut over four disks, with no parity (76513995) | 90, 95, 98 | 92.8 |
| Any four of five | 99, 100, 99 | 98.9 |

The cut alone gives large blocks ten points, and takes as many from small ones, much of that in the 3 s after the failover. The choice of a fifth source wins those back.
Cutting only large blocks was not measured. It is no small change either, since one record must still name several disks.

## What failed, and wrong guesses

- **Asking a slice's own node first** (ea3d2574). No peer has the parity, so it counted as 100 ms slower until the node had had its chance to name peers. Peers then gave 26% of the bytes, where they had given 28%.
  At 85 a second it had 93.3 against 92.4, and with a slow node 96.3 against 98.6 on another seed. It was taken back.
- **That parity would write more than extras.** At 45 a second extras wrote 1.86 times the saved bytes, and parity 1.29. Since 12a99155 they are about level, in roomy caches. At 72 and over, extras all but stop and parity goes on.
- **That parity would be read only in a fault.** About a sixth of the bytes were mended with none, because the fifth member is often the less busy.

## What shipping it would take

It is worth another look for a fleet with large blocks, five racks or more, and room and cores to spare.

- **Sets in the log:** who the members are, matched sizes, five racks, and how a set changes when a node joins, drains or is forgotten.
- **Fences, quarantine and reports for every member,** and a record that names the member which lacks its slice. The prototype's members take any grant.
- **A disk format** whose checksums name the slice. Here filler and parity pass as chunks of the block, and only the client's choice of range and the cipher's tag keep them from a caller.
- **Rebuilds** for pins and keeps, and copies from set to set for drains.
- **Small blocks and runs,** lent disks, and clients of 0.5.0, which can't read a set.
- **A way to give the room back** when the cache is tight, as extras do. Otherwise it must be an option that is off by default.
- The simulator's oracles for all of that, and an independent test.
