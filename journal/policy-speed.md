# Making the eviction policy fast

**Chosen:** choose victims ahead of need, many from one sweep, and fetch all that a batch will touch before touching it.
The policy's share of a put at 60 million records fell from 2.0 to 3.4 µs to 0.5 to 0.9, with the same hit rates.

The stock of victims and its read-ahead went with the policy's thread: see [what the tuning earned](master-tuning.md).

## The problem

At 400,000 puts a second, each with an eviction, the policy may have about 1.2 µs a put. In a profile of the fleet
benchmark it took 6.5, mostly to sample and to walk down chains. A miss that is waited for costs 240 ns on that machine,
and one that overlaps others 9 ([master speed](master-speed.md)).

`kvkeep bench policy --puts` was written first, in `5846a9f`. It runs the policy alone, so its costs are lower than in a
master. All times here are from a shared machine at load averages of 14 to 140, and vary by a third between runs.

| Nanoseconds at 60 million records | `5846a9f`, one run | As of `a278004`, three runs |
|---|---|---|
| A put in a chain of 32, disks full | 1,994 | 665 to 766 |
| The same, at the record limit | 2,568 | 695 to 767 |
| A lone put, disks full | 3,420 | 528 to 627 |
| The same, at the record limit | 2,804 | 662 to 947 |
| A key read in a chain | 44 to 54 | 27 to 30 |
| A key read alone | 81 to 114 | 52 to 78 |

A lone read misses its goal of 30 ns. It pays for a whole tick of the clock, with its share of the census and the refit.

## What changed

These went in together, and were not timed apart.

| Change | Why |
|---|---|
| One sample gives many choices: the least twelfth of it | The least of 32 throws 31 looks away |
| A sample is the next stretch of a sweep through the queue's list | A random position costs a miss of its own. A sweep also meets each block once a turn, where random looks leave some unseen for long |
| The sweep goes through 16 parts of the list side by side | After a fill the list is in order of age, and one stretch would hold blocks of one age |
| The chains of all candidates are walked in step, only to fetch them | The misses of a chain depend on each other, but not on another chain's. The logic that follows is the same as for one victim |
| List positions, the entries that fill their gaps, and neighbours are fetched in stages | Each was a wait |
| Entries lie in pages of 256 KiB, not 20, and a set of ghosts in one cache line, not two | The table of pages was itself half of the CPU's cache |
| The census reads runs of 32 neighbours | It was the largest cost of a lone read |

Reading the census ahead, with a quarter of the refits (`61c3ea5`), gained nothing: 44 and 50 ns a lone read, against 44
and 47 in a run beside it. It was taken out again.

## Hit rates

The public trace is too small for a stock, so 48 copies of it were interleaved, each with its own blocks and a shift of up
to five minutes, on 8 disks. The lone traffic is 3 million requests on 2 disks: 60% by Zipf's law over 4 million keys, and the
rest for recent keys. One seed each, in percent.

| Choice of victims | Trace, 175,440 blocks | 438,672 | Lone, 30,000 | 100,000 |
|---|---|---|---|---|
| One at a time, before | 16.35 | 24.30 | 42.11 | 52.78 |
| One at a time, after | 16.34 | 24.28 | 42.11 | 52.78 |
| 32 at once, 6 looks a victim | 16.29 | 24.26 | 42.11 | 52.77 |
| **32 at once, 12 looks** | **16.34** | **24.26** | **42.12** | **52.79** |
| 32 at once, 24 looks | 16.37 | 24.27 | 42.12 | 52.80 |
| 64 at once, 12 looks | 16.34 | 24.27 | 42.11 | 52.79 |

On the four kinds of generated traffic, with 100,000 requests and 4 disks kept stocked with 32 each, the loss was at most
0.02 at 20,000 and 60,000 blocks, and 0.07 to 0.22 at 8,000. On the trace itself at 3,655 blocks, a stock of 32 costs 0.2,
which takes it under twice LRU's rate. **So a stock is for large caches only.** One at a time, 48 seeds give 2.013 and 1.212
times LRU before, and 2.014 and 1.212 after.

## Pauses

The table of ghosts was allocated whole, on the guess that untouched zero pages are free. But the first few hundred
evictions fall on all of its huge pages, and one batch took up to 780 ms. Now each eviction readies four more sets, and a key
whose set is not ready is not remembered. The table is whole after a 64th of the records have been evicted. Lists, forks
and queues, which were vectors that copied themselves to grow, are paged too.

Batches of 8 to 61 ms remain. The same seed was run twice at 20 million records, without huge pages. Of 690,000 timed
steps about 150 took over 2 ms in each run, but only 18 in both. Those were the first batch into a new policy, and the
first rounds of eviction, in which the benchmark asks for thousands of victims at once. The rest come from the machine. With huge pages, the slow steps are nearly all
inserts and evictions that grow a table, at 8 ms on average: probably one first touch of 2 MB each, which the policy cannot split.

## Memory

mimalloc puts a block of exactly one of its sizes in the next size up. Resident bytes over bytes asked for:

| Page | Ratio |
|---|---|
| 20,480 bytes, as before | 1.22 |
| 327,680 and 262,144, the first try | 1.28 and 1.34 |
| 458,740 | 1.018 |
| **262,140** | **1.000** |

The policy's own count never showed it, and said 28 bytes a record throughout. The peak resident size of `--speed 60000000`
fell by 323 MB, or 5.4 bytes a record.
