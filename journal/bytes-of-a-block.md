# Where a packed block's bytes go

## The problem

A master took 35.4 to 37 bytes a block, at 24 blocks to a run. The target is 32. Its structures added up to 31.6, and the rest had not been traced.

## The account

`bench policy --puts 6000000 --run-blocks 24` holds 144 million blocks. It ran under a wrapper of mimalloc that notes who made each allocation of 2 KiB or more.
These are single runs, in their first minutes of evicting. Each row includes the allocator's rounding.

| Bytes a block | d0b0eb05 | Now |
|---|---|---|
| Digests | 16.0 | 16.0 |
| A run's name, tenant and bits for dead blocks | 0.9 | 0.9 |
| Vacant rows, and the ends of pages | 0.4 | 0.4 |
| The blocks' index | 9.3 | 8.6 |
| Records | 2.8 | 2.8 |
| The records' index | 0.6 | 0.6 |
| The policy's entries and queues | 1.1 | 1.1 |
| Ghosts | 1.0 | 1.0 |
| The log's tail and other buffers, a fixed 84 MB | 0.6 | 0.6 |
| Smaller allocations, such as the pages of the free maps | 0.8 | 0.7 |
| Resident, but in no allocation | 1.7 | 1.9 |
| **Resident** | **35.1** | **34.4** |

## What was done

The index's shards grew by an eighth, and the allocator rounded each up by a tenth on average. Now a shard takes only sizes that the allocator has, and uses all of that (7af00a51).
With the same sizes they would all grow at once. So they take unequal shares of the hashes, and each grows at its own load, from 92 to 96%. The mean load is as it was.

Side by side on a busy machine, with [0e76866e](run-speed.md#large-blocks) as well, an evicting run took 19.9, 21.4 and 20.9 µs, against 19.3, 19.7 and 22.1 before. A hit took 27, 21 and 28 ns, against 29, 27 and 26.

The gain varies with the size. A replay of the allocations alone, with every shard growing at 93%, gained 0 to 0.8 bytes of touched huge pages at seven sizes from 50 to 855 million blocks, and 4.5 at an eighth.
The real catalog was not measured again at 800 million.

## What is left

The target is missed. What is allocated, less the fixed part, is 31.9 bytes, so any slack in the allocator is too much. These were weighed by arithmetic, and not built:

| Option | Bytes | Price |
|---|---|---|
| A record names its run's row, in place of a name in the row and the index | 1.0 | Snapshots store the rows as they are, so it changes a format |
| Half of the ghosts | 0.5 | [Hits](finding-blocks-in-runs.md#hit-rate) |
| Shards made of equal pieces, so that growth frees nothing | Part of 1.9 | One more dependent read in each probe |

## Agents' traffic

The same loop drew each run's length from the saves of generated `long-agent` traffic, cut by the client's bounds on a run's bytes. It had 2 million runs and no reads. These are single runs, and the fixed 84 MB is 2 to 3 bytes of each figure.

| Block | Mean run | Blocks | Bytes a block when just full | After one turnover |
|---|---|---|---|---|
| 112 KiB | 23.7 | 48 million | 36.6 | 44.2 |
| 630 KiB | 16.2 | 32 million | 41.1 | 50.9 |

Both were still rising. With no reads the policy keeps short runs longer, so the same blocks came to have 41% and 28% more records. Rows that long runs leave vacant probably add to it,
since a page serves one length and goes back only when it is empty. When runs of all lengths were given the same room on disk, the blocks fell by a fifth and memory did not fall at all.
[Longer runs](bugs/b823-the-record-limit-overfilled-memory.md) levelled off near 49 bytes a block at 87 million blocks. The next step is to move rows out of sparse pages, as is done for records.
