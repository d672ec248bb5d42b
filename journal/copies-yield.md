# Copies yield to loads

This entry is model-written. The code is `core/node/schedule/background.rs`, and `yield_to_loads` in `io/node/turns.rs`.

## The problem

A drain keeps 32 copies under way, all from one node. Its scheduler took them for one more tenant, and TCP shares a link by the connection.
So a load from that node got a small part of its link. Extra copies would have made that an everyday matter.

## What was built

The source decides, since only it knows what waits for its link and drive. The primary gives a copy that nobody waits for the least priority, and the node that makes it marks its read.

| Rule | Why |
|---|---|
| Two such reads run at once, or more if they come to under 1 MiB | What sockets already hold can't be taken back when a load comes |
| One that has run for 500 ms holds up no other | Its node may be frozen |
| A chunk waits while the unsent loads would take over 5 ms, or the drive is behind | A fast link nearly always has some load. Waiting for none would starve a drain on a link that is mostly idle |
| Copies still get an eighth of the link | A repair must end on a saturated node too |
| They stay out of the scheduler's turns and backlog | A copy that is held back would pass for a slow reader, and its wait for a full link |

Copies for a keep, for relief and of a popular object on a disk in trouble do not yield, since loads or a client wait for them. Nor does one that a lender makes, which the source takes for a tenant's load.
The target's link carries only acknowledgements in the loads' direction, and its drive already puts reads before writes.

## Results

Four nodes with links of 1 Gbit/s served loads of 4 MiB at a quarter of their speed, and one was drained. The machine was very busy. The rules were not measured apart.
Both builds made extra copies meanwhile. Each cell has the percent of about 300 loads that were on time before the drain, and of about 120 during it.

| | Run 1 | Run 2 | Run 3 | Run 4 | The drain took |
|---|---|---|---|---|---|
| Without yielding | 87.7, 82.1 | 93.8, 87.3 | 97.6, 93.8 | 93.5, 92.0 | 3.8 to 4.2 s |
| With it | 99.7, 99.2 | 99.7, 96.9 | 99.7, 100 | 100, 100 | 4.7 to 5.0 s |

So a drain cost at most half a point in three runs, and 2.8 points, or four loads, in one.
