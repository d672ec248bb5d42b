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
They were not measured at 60 million records.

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
