# Making the space maps fast

**Chosen:** a B+ tree that a batch searches in lockstep, no slivers in the index by length, and writing in sequence
while a disk is at least half free.

Writing in sequence, the `churn` example and two of the read-aheads [were later removed](master-tuning.md).

## The problem

At 400,000 puts a second the primary has 2 µs for a put and its eviction. The free map and the occupied ranges alone
took about 3 in its profile. The aim was 0.5.

`crates/core/space/examples/churn.rs` times only their calls, on aged disks whose state has gone cold. The old code was
slower there than in the master. The benchmark also showed what mattered: **best fit leaves a hole for every 2.2
records**, however empty the disk, and each stood in three ordered sets.

## Options

Nanoseconds for a put and its eviction, read-ahead included. Each cell is two runs' medians. The variants ran side by
side on a shared 32-core AMD EPYC machine, at a load average of 18 to 80. Each row adds to the one before.

| Design | 400 disks, 24% full | 400 disks, 96% full | 6,000 lenders, 96% full |
|---|---|---|---|
| A sorted array of leaves; remove and insert (`79d59be`) | 7,695, 8,469 | 9,039, 9,491 | 3,725, 3,849 |
| A B+ tree, searched in lockstep and edited in place | 1,232, 1,454 | 1,519, 1,730 | 894, 906 |
| No slivers in the index by length | 819, 1,157 | 1,085, 1,223 | 745, 825 |
| **Writing in sequence on a roomy disk** (`cc14ddd`) | 468, 605 | 1,113, 1,184 | 722, 749 |
| The last, with the read-ahead left out | 1,647, 1,775 | 6,854, 7,562 | 2,927, 3,626 |

To repeat the two middle rows, set `ROOMY_BLOCKS`, and for the first of them `FEW_HOLES` too, to `u32::MAX`.

| Bytes a record, both maps | 24% full | 96% full | Lenders |
|---|---|---|---|
| The array of leaves | 20.5 | 19.2 | 20.2 |
| The tree | 19.7 | 19.5 | 21.0 |
| No slivers | 9.4 | 13.8 | 16.6 |
| **In sequence** | 6.7 | 13.8 | 16.6 |

In sequence, a take makes no search, and neighbours are of an age and tend to go together: 38,000 holes, where best fit
left 68,000. That owes something to the benchmark, half of whose victims are the oldest records.

A disk that loses 8 million one-block objects at random passes through 2 million holes. An eviction there went from
1,626 ns to about 670. The slowest batch of 96 took 2.8 to 6.3 ms, against 2.3.

## What it costs in fragmentation

A disk with at most 1,024 holes and under 64 GiB free is allocated exactly as before, and `kvkeep bench policy --space`
prints the same figures at every size. Larger disks were taken through shifts, with uniform sizes and random victims.
Mean extents a put, before and after, at `cc14ddd`:

| Phase | 64 GiB | 512 GiB |
|---|---|---|
| 2 to 40 MiB, 25% full, then filling | 1, 1 | 1, 1 |
| The same at 96%, first period | 1.023, 1.019 | 1, 1 |
| Second period | 1.023, 1.030 | 1, 1 |
| Objects shrink to at most 4 MiB | 1, 1 | 1, 1 |
| Then jump to 20 to 40 MiB | 5.26, 5.32 | 5.23, 5.27 |
| Then return to 2 to 40 MiB | 2.62, 2.65 | 2.54, 2.57 |

So a sudden jump in size costs about 1% more extents.

## Tried without gain

| Change | Outcome at 24% full, at a load average of 20 to 130 |
|---|---|
| Compare all 32 keys of a page in a loop that can be vectorised | 542 ns against 552, and slower on full disks. Removed |
| Descend in a loop, and repair the tree only when needed | 480 and 509 against 422 and 622. Kept, since the repair is compiled once |
| A higher floor on roomy disks | No time that showed above the noise, and 0.3 bytes a record. Removed: it could [hide most of a disk](bugs.md#a-disk-with-5-tib-free-had-no-room) |
| `try_add` for `overlaps` and `add` | About 25 ns less for that step. Removed, since a save checks every copy before it adds any |

## Not built

- **Size-class bins with lazy deletion.** Nothing takes from the bins of slivers, so their stale entries would need a
  sweep, at a search each.
- **A mask of size classes in each tree node**, with no index by length. It saves a tree. But holes just too short would
  clog their class, and objects of one size, which is what engines store, would miss their exact fits.
- **Writing in sequence on a full disk.** Its mean hole is a tenth of an object, so it needs best fit.

## What is left

A full disk takes twice the aim. Its put still makes six or seven searches, most of them in a cold tree four levels deep.
In the profile at 24% full, about a fifth of the time sat on the prefetch instructions themselves.

A disk that hovers at exactly half free sweeps its holes each time it crosses the line, at 8 holes a call. That was not timed.

## Wrong guesses

- That exact fits would be common enough to keep holes few. They are only when all objects are one size.
- That an edit which changes nothing leaves the tree alone. In the first version it could merge two leaves, and the next
  edit trusted a position from before. The overlap and double-release checks stopped the benchmark, while the small model
  tests passed. `runs.rs` now has one that spans many leaves.
