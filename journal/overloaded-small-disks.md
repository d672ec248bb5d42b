# An overload of puts on very small full disks

Timing the fixes against c63b927 (model-run) showed that puts fall to a tenth of their best rate, or less, when twice that rate is offered to disks that
hold under half a second of them. c63b927 keeps a quarter to two thirds of its own. The figures (`git show 6b3d1a5:docs/figures.md`) have the command.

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

## Where the light tenant waits

A copy of 7d03ce9d, which was not kept, timed each of the light tenant's reserves at the primary by what it waited for. These are three runs of `put_overload.py disks --seconds 3`.
It was a debug build at load averages of 45 to 138, and saved 13,000 to 26,000 keys a second. So the times are several times those above, and only the shares and counts are of use.

| The light tenant | Beside a loop of 8 | A loop of 32 | 2.5 and 4 times the best rate |
|---|---|---|---|
| Put p99, ms | 29 to 49 | 110 to 160 | 350 to 1,100 |
| A reserve's mean wait for its turn in the disks' line, ms | Under 0.1 | 0.2 to 0.6 | 8 to 16 |
| For its victims to leave | Up to 0.1 | 1.5 to 2.5 | 2.2 to 3.6 |
| For the policy, or anything else | 0 | Under 0.1 | Under 0.1 |
| Reserves ahead when it joins, median | 0 | 0 | 5 to 7 |
| The same, p99 | 0 to 1 | 5 to 9 | 31 to 98 |
| Reserves that leave with no grant | 0 | 0 | 2 to 14% |
| With part of their chain | 3 to 6% | 23 to 26% | 9 to 14% |

**In overload, 78 to 87% of its time at the primary is spent in the line.** None of its reserves was turned away as `Overloaded`. The flood hardly jumps that line: in the two runs that counted, a reserve
joined behind 8 to 10 on average, and the flood was granted 10 chains meanwhile.

By reading, it joins so far back because turns are counted in requests. Each of its own waiting reserves puts the next two places further back. Three quarters of them are lone keys, and each lets a chain of 32 go first.
Turns by bytes would shorten that wait. They were not tried, so their cost is unknown.

**The 29 ms is not a like baseline.** Beside the loop of 8 almost nobody waits for room. The loop of 32 has hardly any line either, yet the p99 is already 2.8 to 4.5 times as long, and a quarter of the reserves must ask again.
The time outside the primary, in backoffs, writes and commits, was not divided up. Nor was the 93 to 120 ms itself reproduced, for lack of a quiet machine.
