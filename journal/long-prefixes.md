# What does each block of a long prefix cost before its bytes move?

**Chosen:** one lookup names up to 4,096 keys of a prefix, and Python does less for each buffer and answer. Reads still wait for the last lookup.

## The problem

256 MB in blocks of 112 KiB took [1.2 times as long](run-bodies.md) as in blocks of 8 MB from nodes, and up to 1.6 times from the local cache. The target is 1.1.
From nodes the CPU time differed by only 5 to 10%, so most of the loss was in steps that run on one thread.

## Options

| Option | Result |
|---|---|
| Begin reading after the first lookup | Not built. A wrong buffer past key 1,024 could no longer be refused before anything is written. And `match_prefix` and `locate_prefix`, which engines call, would gain nothing |
| Send all of a prefix's lookups at once | Not built. Those past a gap would count as uses, for eviction and for the hit rate |
| **4,096 keys to a lookup** | Matching 2,232 keys from Python went from 1.04 to 0.84 ms, where a round trip takes 0.08. A prompt that misses early now sends up to 64 KiB of keys, where it sent 16 |
| **Remember which owner of memory is no tensor, and convert answers a run at a time** | A `load_prefix` of 2,232 keys that misses went from 2.80 to 1.59 ms. Each buffer had raised and caught two `AttributeError`s. A match, which has no buffers, gained 0.40 ms of that |
| **No allocation for a buffer of one slice** | The same call went from 1.59 to 1.33 ms |
| Hash a key in one call (05c01d1a) | 249 to 240 ns for a key of 32 bytes. Taken out again |
| Two short chunks to a system call (20f734e5) | On 32 idle cores, 31.1, 30.2 and 31.5 ms for blocks of 112 KiB, against 29.5, 28.5 and 29.7 without. Dropped |

The times of single calls are the best of 60, in one run each.

## Where it stands

`benchmarks/block_sizes.py --prefixes 1 --seconds 2`, from Python, in three alternating runs on five cores of a busy Zen 5. "After" has the node's [longer I/Os](hand-offs-and-pacing.md) too.

| Time over that in blocks of 8 MB | Before | After |
|---|---|---|
| From nodes, 630 KiB | 1.01, 1.10, 1.05 | 0.99, 0.92, 0.97 |
| From nodes, 112 KiB | 1.15, 1.36, 1.25 | 1.07, 1.09, 1.01 |
| From the local cache, 630 KiB | 1.02, 1.11, 0.98 | 1.10, 1.12, 1.09 |
| From the local cache, 112 KiB | 1.47, 1.40, 1.38 | **1.24, 1.35, 1.14** |

The local cache misses the target. A call of 2,232 blocks still spends 1.3 ms on one thread, of which hashing the keys is 0.3 to 0.6. Here the whole load takes 10 to 15 ms.
Hiding that time would take a call that begins before all its arguments are converted.

Three more runs used all 32 cores, at a load average of 80 to 90. For 112 KiB they gave 1.02, 1.20 and 1.03 from nodes (1.06, 1.07 and 1.11 before), and 1.03, 1.54 and 1.51 from the local cache
(1.32, 1.29 and 1.65 before). So they show no gain through their noise. Many idle cores move the bytes sooner, which should raise every ratio. That was not measured after the last change.

A long prompt costs about as much for each block as a short one, or less. These are two runs of `benchmarks/long_prompts.py`, in µs a block:

| Blocks | Save | Its CPU | Save with `skipped`, as the adapters do | Match | Load | Its CPU |
|---|---|---|---|---|---|---|
| 800 | 108, 117 | 36, 40 | 123, 110 | 1.4, 1.3 | 9.9, 14.4 | 9.0, 7.4 |
| 8,000 | 108, 118 | 41, 43 | 85, 96 | 0.6, 0.5 | 6.1, 7.9 | 7.1, 7.6 |
