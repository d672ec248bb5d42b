# What an evicting run costs the primary

## The problem

Three masters saved 0.5 million blocks a second, at 24 to a save. The target of 2 million allows 12 µs a run. The [first account](finding-blocks-in-runs.md#speed-and-memory) blamed cache misses in the two indexes.

That was a wrong guess. The block index alone, with 25 million entries, checks, inserts and removes a run in 1.9 µs of the 20. Under callgrind a run took 109,000 instructions, and a lone put 21,000. Each key was hashed over a dozen times,
through iterators that were made for one key. In both counts some 4,000 come from the test's small disks, and callgrind counts each byte of a long copy.

## What was done

| Step | Gain |
|---|---|
| Hash a run's keys once for each table, in a loop of their own, and rule out absent keys without a branch (05bfe6cb) | 81,000 instructions. `bench policy --puts 300000 --run-blocks 24` went from 20.1, 19.9 and 22.0 µs to 17.7, 16.5 and 19.4, side by side on a busy machine |
| Find the parents of 16 saves together, and walk their chains back in step. Read no ancestor's record for its disk (30b11f72) | Those were a fifth of a real primary's profile. `bench policy` has no parents, and never showed them. Not timed alone |

Together, on an otherwise idle machine of 32 cores, in turn. The command is `kvkeep bench fleet --records 20000 --nodes 4 --disks 1 --clients 8 --ballast 750000 --ballast-run 24 --only ballast --duration 3s`, with three masters and TLS. Two runs of `bench policy` shared the machine.

| Thousand blocks a second | e063cba5 | 30b11f72 |
|---|---|---|
| Saved, each evicting | 420, 567, 505 | 635, 618, 689 |
| Saved, while filling | 624, 710, 661 | 858, 874, 865 |

Puts of large blocks gained nothing. At 600,000 records they take 4.5 to 5.1 µs in chains, against 4.9 to 5.4, and 6.7 to 7.1 alone, against 6.7 to 8.0. That is about 200,000 and 145,000 a second, for targets of 400,000 and 240,000.
[Below](#large-blocks) are a later pass, and the figures at 60 million records.

## Tried or weighed, and left

| Option | Result |
|---|---|
| A key's second bucket within 16, 32 or 64 lines of its first, to share a page | 2.0 to 2.3, 1.8 to 2.2 and 1.9 to 2.2 µs a run, against 1.9 to 2.1. Tried on a copy of the index alone |
| The index 88% full, in place of 93% | 1.4 to 1.6 µs, for half a byte a block. Memory is a target too |
| One index for records and blocks | Not built. The records' index is about 5% of a run, and a key's copies would crowd two buckets |
| One reservation and one command for a chain | Not built. Reservations, decoding and answers are about 15% of a chained put |
| A bound on a turn's searches for victims | They did not show in any profile of the core thread, where `MAX_LOOKS` bounds them already |

## The limit

One thread is the limit: it is 98% busy, and no function is over a tenth of it. A run costs a lone put's 7 µs, and then visits five tables for each block: both indexes at the reserve and again at the apply, the reserved keys, the emptied keys and the ghosts.
At the 37 µs that a real primary takes, 2 million blocks a second need three threads. Tuning will not give that. The agent fleet needs 156,000, or 470,000 with its slack, which one group now takes.

## Large blocks

The `emptied` tree, once 0.9 µs of a put, is a hashed table by now, and 2% of a put's instructions. But `Runs::subtract` took 3% of the time for 1% of the instructions, and dropping an old reservation 1.5% for 0.2%.
Both waited for memory. On an aged disk many objects have several extents, and only the first was read ahead for.

These figures are from a copy of the loop of `bench policy --puts` that runs one kind of put, on a busy machine and without LTO. Times are µs of the core thread, side by side, after half a turnover.
Instructions are at 100,000 records, and include the benchmark's own. The benchmark itself crashes under callgrind 3.19, where rustix looks for the vDSO, so the copy reads libc's clock.

| Each row adds to the last | Instructions in chains, and alone | In chains, at 600,000 records | Alone |
|---|---|---|---|
| d0b0eb05 | 28,630 and 33,080 | 7.06, 6.84, 7.05 | 7.94, 8.78, 8.71 |
| Read ahead for every extent, and for the next reservation (0e76866e). The two were not timed apart | 28,800 and 33,220 | 5.48, 6.91, 6.60 | 8.28, 8.36, 8.31 |
| No batch for one key, no probe of an empty table, and one pass to answer a commit (92a4bf97) | 28,370 and 32,800 | 6.52, 5.73, 6.58 | 8.20, 8.56, 8.69 |

So chains gained about 6%, and lone puts nothing that shows through the noise. At 2 million records the first step took chains from 6.3 to 6.9 µs to 6.4 to 6.6, and lone puts from 6.8 to 7.3 to 5.7 to 6.9.

At 60 million records there was one run of each. The figures are its first three stretches of 3 million evicting puts, so the disks had hardly aged. The later build ran at a lower load, so this shows the level, and not the gain.

| | In chains | Alone |
|---|---|---|
| d0b0eb05 | 6.3, 6.6, 6.6, and later up to 7.1 | 6.9, 7.0, 7.1, and later up to 8.0 |
| 92a4bf97 | 5.8, 5.7, 6.0, or **172,000 a second** | 7.0, 6.5, 6.5, or **150,000** |
| The same just before it is full, with nothing to evict | 3.1 | 3.9 |
| The policy's thread, while evicting | 3.0 to 3.2 | 2.0 |
| What the targets of 400,000 and 240,000 allow | 2.5 | 4.2 |

Both targets are missed. No function is over 7% of the core thread. On that machine a chained put is over its budget before it evicts anything, and so is the policy's thread by itself.
One reservation and one command for a chain was still not built, and would not help the policy's thread.
