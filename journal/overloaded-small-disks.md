# An overload of puts on very small full disks

Timing the fixes against c63b927 (model-run) showed that puts fall to a tenth of their best rate, or less, when twice that rate is offered to disks that
hold under half a second of them. c63b927 keeps a quarter to two thirds of its own. [The figures](../docs/figures.md#what-the-latest-fixes-cost) have the command.

No object was lost, no primary was replaced, and the next phase of the same run saved 195,000 ballast keys a second or more. On a loaded machine 70c00c5 fell
too, and it did not without `--ballast`, which makes the disks too small for the records. A profile showed no thread at its limit, and no long search for victims.

The cause is a guess from reading. Since a464835, the puts that wait on a disk may claim a hundredth of it, which here is a dozen objects.
In an overload their clients are slow to come back for that room, and meanwhile nothing more is evicted. That bound is what keeps puts that give up from
emptying the cache, so it was kept.
