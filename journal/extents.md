# One extent an object, or several

**Chosen:** best fit in one extent when a hole is large enough, and otherwise the fewest holes that will do, up to 64.
[Space speed](space-speed.md) has a later exception, for the slivers of large disks.

## The problem

Objects of 2 to 40 MB come and go without end, and disks should stay 95% full. Mooncake's published benchmark
(`docs/source/performance/mooncake/allocator-benchmark-result.md`) fills 84% on random sizes and 54% at worst, with one
extent an object and sizes rounded to bins. Each extra extent costs the master 8 bytes and the node one I/O.

## Options

The limit is an argument of `FreeMap::take`, so every side can still be run: `kvkeep bench policy --space
--max-extents N`. Each disk is overwritten 100 times, and the second half is measured.

| Most extents | Disk | Mean fill | Lowest fill | Mean extents | Puts that waited |
|---|---|---|---|---|---|
| 1 | 1 GiB | 87.4% | 64.9% | 1 | 37% |
| 1 | 8 GiB | 92.2% | 82.3% | 1 | 20% |
| 4 | 1 GiB | 97.1% | 91.5% | 2.5 | 57% |
| 4 | 8 GiB | 95.8% | 95.5% | 1.5 | 0 |
| **64** | 1 GiB | 97.7% | 95.2% | 6.8 | 38% |
| **64** | 8 GiB | 95.8% | 95.5% | 1.5 | 0 |
| any | 256 GiB | 96.0% | 96.0% | 1.00 | 0 |

A 40 MB put into a full disk of 1,000 objects of 2 MB, every other one hot:

| Most extents | Evicted | Hot objects lost |
|---|---|---|
| 1 | 783 MB | 93 |
| 4 | 727 MB | 89 |
| **64** | 40 MB | 0 |

Several extents cost nothing on a large disk in steady churn, where they are hardly ever used, and they rescue small
disks and sudden shifts in size. One extent could do better in the second test by evicting a contiguous window, but
every such window holds 10 hot objects. We did not build that, nor compaction, which spends the writes we want to save.

## Headroom

A disk of 50 objects cannot be both 95% full and ready for the next 40 MB. Keeping 4% free, less half a mean object,
left a 1 GiB disk as low as 93.1% full, with 3% of puts waiting and 4.6 extents an object. We chose fill, since a wait is one
log commit: the target now leaves room for the last victim's overshoot. Disks over about 6 GB are not affected.

## Wrong guesses

We expected best fit to leave ever more slivers, and extents per object to creep up. After 400 overwrites the means
were the same as after 100. With 4% free, a large disk has hundreds of objects' worth of holes, and one nearly always fits.
