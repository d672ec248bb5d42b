# An overload of puts on very small full disks

Timing the fixes against c63b927 (model-run) showed that puts fall to a tenth of their best rate, or less, when twice that rate is offered to disks that
hold under half a second of them. c63b927 keeps a quarter to two thirds of its own. [The figures](../docs/figures.md#what-the-latest-fixes-cost) have the command.

No object was lost, no primary was replaced, and the next phase of the same run saved 195,000 ballast keys a second or more. On a loaded machine 70c00c5 fell
too, and it did not without `--ballast`, which makes the disks too small for the records. A profile showed no thread at its limit, and no long search for victims.

The cause is a guess from reading. Since a464835, the puts that wait on a disk may claim a hundredth of it, which here is a dozen objects.
In an overload their clients are slow to come back for that room, and meanwhile nothing more is evicted. That bound is what keeps puts that give up from
emptying the cache, so it was kept.

## What it was, and where it stands

That guess was wrong, and [the queue for room](room.md) ended the collapse. `benchmarks/put_overload.py` takes its best rate from a deeper closed loop, and adds a light tenant. It showed two more faults.

- **Room lay idle at a quota.** In a long line, a reserve's turn comes just before its 50 ms at the primary end. It left with a plan and no grant. Its client sends
  newer calls first, so the plan held its room for up to a second. Now a reserve's first plan starts its stay afresh.
- **A light tenant waited behind the whole flood** on shared disks. Now a new reserve joins that line where it would be if the tenants took turns.

Three alternating runs on 32 Zen 3 cores, with phases of 3 s and the two scenes side by side. The two changes were measured only together, but the second does not act on a quota's line.

| Share of the best rate | Before | After |
|---|---|---|
| A small quota, at 2.5 times that rate | 0.83, 0.67, 0.66 | 0.99, 0.99, 0.97 |
| At 4 times | 0.54, 0.44, 0.43 | 0.96, 0.94, 0.94 |
| The light tenant's put p99 at 4 times, ms | 19, 10, 10 | 12, 13, 13 |
| Small full disks, at 2.5 times | 1.04, 1.05, 1.06 | 1.00, 0.98, 1.01 |
| At 4 times | 1.06, 1.07, 1.11 | 0.99, 0.96, 0.96 |
| The light tenant's put p99 at 2.5 times, ms | 450, 520, 550 | 93, 120, 94 |

The best rates were about 29,000 and 53,000 keys a second. None of the light tenant's puts failed, and after the changes its lookups' p99 was under 3 ms.
On full disks its puts are still slower than beside the closed loop, where their p99 is 29 ms, and the flood's own rate fell by up to a tenth.
The line at the record limit does not take turns.

Letting a save that has begun pass its client's window is at a0c5908e. One run on an overloaded machine showed no clear gain, and it would make lookups wait, so it was dropped.
