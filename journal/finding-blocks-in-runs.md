# Finding blocks in runs

Later entries change its [speed](run-speed.md), [hit rate](packed-hit-rate.md), [ceilings](master-ceilings.md) and [slow lookups](buried-lookups.md).

## The problem

A block cost a master 130 bytes and 7 µs, whatever its size. The agent fleet holds 13 billion, which would take 1.7 TB. So consecutive
blocks of one save share an object, a run. The masters must still find a block by its key, and give each block one value.

## Walk the chain, or index each block

30e21748 has a prototype of the first beside the real code of the second, with the same stand-in for the records (64 bytes and their index).
It holds 2 million runs of 24 blocks. The machine's load average was 130 to 175 and the test has no huge pages, so read only the ratios.
Each figure is for one block, in three rounds.

| | Walk the chain | Index each block |
|---|---|---|
| Bytes, with the system's allocator | 10.9 | 33.6 |
| ns to check, save and evict | 102, 66, 62 | 390, 587, 557 |
| ns to find, in a prompt of 1,008 blocks, with no reading ahead | 14, 19, 13 | 68, 89, 61 |

Walking is three times smaller and five to eight times faster. That flatters it somewhat. The prototype leaves out the search for a run
that begins earlier, which needs up to 255 more keys with each save, and in the log. The hit rates would be equal, since the runs are.

| | Walk the chain | Index each block |
|---|---|---|
| A lone `get` or `remove` | Can't find a block inside a run. It needs a key space of its own, and must raise | Works |
| Sliding windows | A window begins inside a run, so the adapter must send the keys before it, and walk runs that may have been evicted | One probe, at the window's first block |
| Checkpoints | They are lone keys, so a second client or key space | The same calls. They differ in size, and so are runs of one |
| Ranks in one chain | Each must send all ranks' keys to get along the chain | A rank names only its own. Blocks that it skips cost a probe for each stretch |
| SGLang, which names pages without their prefix | Can't be packed | Works |
| A block that is removed and saved again | Its fingerprint must be marked, and found from the chain | One bit, and one entry less |

We index each block. Every adapter then gains with no change, and no caller can miss by choosing the wrong key space. The price is 420 GB
for 13 billion blocks, where walking would take about 170.

## A layer over the records

The first thought was to name a run by its first key, and to point each block's entry at a record. Two things spoke against it. The first
block can be removed and saved again, and two objects then have one name. And each copy would need its own entries, which compaction
would have to move. So a run's records go by a name made from its object id, and a second index leads from a block to that name.
Copies, repair, spares, pins, eviction and reports needed almost no change. It costs a lookup two more cache misses for each run.

- **Tables** lie in pages of 32 KiB, each for runs of one length. An allocation for each run would have taken 464 bytes for 24 blocks, by
  the allocator's size classes, and a row takes 410.
- **The index** was first the records' own kind, of 8-byte words at a load of 58 to 75%, which is 12 bytes a block. That leaves 35 in all, by
  arithmetic. 6b3f68c5 replaced it with a cuckoo table of nine 7-byte entries to a cache line, at 83 to 93%: 8.1 bytes. An entry names
  the run and no position, so nothing stops at 2^32 blocks. Runs are numbered for 32 billion.
- **Pins** are of whole runs, but a pin follows a *block*. If it followed a run, a head that was lost and saved again under a new name would no longer be pinned for its tail.
- **The record limit** bounds memory, and a run of 256 blocks would have taken 50 times its share. So five blocks count as one more record, for pins
  too. The default stays at 200 million, which is 26 GB and now 800 million such blocks. The most is 4 billion, or 16 billion blocks, of which
  2 billion may be real records.
- **The policy's clock** ticks for each run. 13 billion blocks are 540 million records, a size at which its 32 bits were earlier found to cost no hits. So it was left.
- **A reserve** that meets stored or busy blocks is answered with the state of each, and the client cuts again. The primary could cut by itself and
  save that round trip, but it would need each block's compressed size, and an object id for each piece.

A node names its most-read runs by their first key. So a run whose first block is dead gets no spare copies. That was left.

## Speed and memory

All of this was measured at load averages of 60 to 350 on 32 cores, so the rates are low and only the ratios can be trusted. A lone put of 23ba8564
took 7 to 10 µs there.

`kvkeep bench policy --puts 300000 --run-blocks 24`, with the builds side by side, in three rounds. Times are the core thread's CPU.

| Each row adds to the last | µs for an evicting run | ns for a block that is hit |
|---|---|---|
| Function only (f75c7329) | 42.9, 45.2, 39.6 | 52, 58, 47 |
| A hash map for the `emptied` tree, and the cuckoo index. The tree had been 22% of the profile | 31.6, 32.2, 31.2 | 65, 48, 55 |
| XXH3 for SipHash in the primary's maps of ids, as its index already had | 27.0, 26.6, 27.4 | 53, 47, 58 |
| Tables of 8-byte words that can be read ahead, for the reserved and the emptied keys | 23.9, 23.7, 25.3 | 59, 48, 61 |
| Lookups read ahead from one key in each of the next 16 runs (1f796aa4) | 24.5, 24.4, 25.3 | 21, 17, 18 |

In those rounds a lone put took 8.0 to 8.2 µs. So a run of 24 costs three lone puts, and a block an eighth of one. The target of 2 million blocks a
second needs half of that. No function is now over 6% of the profile. A block still takes about eleven cache lines: two in each index at the reserve and
again at the apply, one of the ghosts, and two at its eviction. One index for records and blocks would save four. Leaving an evicted run in the index
until it is witnessed would end the work of `emptied` for its blocks. Neither was built.

Lone puts gained nothing. What the tree had cost them went to the handling of runs, and to other work of the same days. With 500,000 records:

| µs a put, side by side | Alone | In chains of 32 |
|---|---|---|
| 23ba8564 | 7.3, 7.2, 6.9; 7.9, 10.1, 8.7 | 6.0, 5.3, 4.2; 4.7, 5.6, 6.7 |
| a5909b44 | 7.6, 7.1, 7.4; 6.2, 8.5, 7.6 | 6.1, 5.6, 5.0; 4.8, 5.2, 7.0 |

So chains are perhaps 4% slower. Reading ahead for the next reservation's memory showed no gain through that noise, and was dropped. One reservation
and one command for a chain of large blocks was not built.

Real masters, by `kvkeep bench fleet --records 20000 --nodes 4 --disks 1 --clients 8 --ballast N --ballast-run 24`, in one run each:

| | One master, no TLS, before lookups read ahead | Three masters, TLS | Target |
|---|---|---|---|
| Blocks | 288 million | 36 million | 2 billion |
| Resident bytes a block, with all fixed costs | 37 | 50 | 32 |
| Million blocks saved a second: filling, and evicting | 0.66, 0.30 | 0.74, 0.52 | 2 |
| The core thread's share of a core while evicting | 47% | 74% | |
| Million blocks hit a second | 21.8 | 39.8 | 10, and 30 |
| A cold start, at 250 million blocks | 4.7 s | | 15 s |
| All disks open after the primary's kill | | 0.32 s | 0.5 s |

By arithmetic a block takes 17.1 bytes of table, 8.4 of index, 5.3 of record and 0.8 of ghosts. The allocator rounds the index's shards up by 9 to 16%
(measured), which makes 32.5 to 33. The rest of the 37 was not traced. 2 billion blocks did not fit the machine. In proportion, their cold start would
take 38 s. Beside lookups that were offered flat out, or a snapshot with lone lookups, the sole master kept some lookups for 4 to 5 s. That was not explained, and should be repeated on an idle machine.

Pages of tables are given back only once they are empty, so a catalog that shrinks keeps its vacant rows until it has turned over.

## Hit rate

`kvkeep bench policy --run-blocks 24`, in percent, with one seed. These caches are tiny: at 2% the trace's holds 3,650 blocks.

| Share of the distinct blocks | 2% | 5% | 10% | 20% | 50% |
|---|---|---|---|---|---|
| Public trace, not packed | 15.2 | 23.2 | 29.6 | 34.5 | 36.2 |
| Packed, at first | 12.5 | 21.6 | 28.9 | 34.0 | 36.1 |
| with eight times the ghosts | 14.0 | 21.8 | 29.1 | 34.1 | 36.1 |
| with the prompt's last block as a run of its own | 12.9 | 22.5 | 29.4 | 34.4 | 36.2 |
| with both | 14.7 | 22.8 | 29.5 | 34.4 | 36.2 |
| **Packed, now** | 13.5 | 22.2 | 29.2 | 34.1 | 36.1 |
| `chat`, not packed | 33.3 | 49.8 | 60.0 | 62.7 | 63.0 |
| **Packed, now** | 29.6 | 45.8 | 58.2 | 62.5 | 63.0 |
| At first, with the last block as a run of its own | 31.6 | 49.0 | 60.1 | 62.7 | 63.0 |
| `mixed`, not packed | 44.8 | 66.4 | 77.9 | 81.6 | 82.8 |
| **Packed, now** | 43.4 | 64.3 | 77.1 | 81.4 | 82.8 |
| `agent`, not packed | 39.9 | 56.0 | 76.4 | 88.7 | 91.9 |
| **Packed, now** | 39.1 | 55.1 | 75.4 | 88.5 | 91.8 |
| `long-agent`, not packed | 14.3 | 18.4 | 25.2 | 39.6 | 86.8 |
| Packed, at first | 13.9 | 18.2 | 24.9 | 39.0 | 86.7 |

The target of 98% is met from 20% on, and from 10% on but for `chat` (97%). Below that it is missed, and `chat` falls under LRU (29.7, 47.2 and 58.9).
Runs of 128 differ from runs of 24 by up to 2.2 points at 2%, and 1.3 from 5% on. There are two causes:

1. The ghosts were sized and sampled by records, so they shrank with them. Now every evicted run is remembered, and they are sized by what
   counts toward the record limit. That takes under a byte a block.
2. In this traffic a prompt ends in a partial block that is never read. Alone it is the first to go, and in a run it stays as long as the run.
   Cutting it off wins most of the rest back, but doubles the records and the work of a save. An engine that saves only whole blocks would gain nothing by it, so it is not done.

Clearing a run's mark as a tip sooner changed nothing, and nor did switching off the fallback to LRU, but in the smallest caches.
