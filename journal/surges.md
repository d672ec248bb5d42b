# What should loads do in a surge?

This entry is model-written.

**Chosen:** while other clients crowd its nodes, a prefix with no recompute rate keeps the pace that meets its timeout. Any load that has no head on time, and needs 1.3 times the time that it has left, then ends at once.
One run of the whole scale model kept 95% of its on-time bytes through three times the traffic, and was on time again 2 s later. The old rules kept 94% in the same run, and did not recover in the 7 s that were left.

## The problem

A load with only a timeout asked for all of its blocks at once, so past capacity most were half done at their deadlines. [An earlier run](ranged-reads.md#loads-without-a-recompute-rate) kept 60%.
Giving each load the rate of its timeout had worked in the rig. But it would halve the head of a load that is simply too long, and fail one that could have waited out a pause.

So the rule applies only when other loads are the cause:

| Condition | How the client knows |
|---|---|
| It is crowded | In the last 10 s a node or peer said that it had 100 ms of other clients' bytes to send |
| The load would fit idle links | The client has lately had bytes faster than the load needs |
| No node has paused | None has been quiet for 200 ms since the load began. Nodes are still told the whole timeout |

A client that is not crowded behaves as before. Reports count such a load as on time by the old measure, so a long timeout hides nothing.

## What each part gains

Each cell is on-time GB/s before the surge and in it, with blocks of 2 to 40 MB and each timeout set to its on-time allowance. The rig's are means of three seeds. The others are single runs of debug builds on a busy machine, with no fault.

| Each row adds to the one before | The rig, 72 to 216 a second† | A quarter of the model, 17 to 51 | The whole model, 66 to 198 |
|---|---|---|---|
| None | 2.49, 1.48 | 0.43, 0.39 | 2.24, 2.11 |
| The timeout gives a rate, and reused blocks are [protected](pressing-reads.md) | 2.63, 2.52 | 0.48, 0.45 | |
| **Loads that cannot finish end at once** | 2.62, 3.00 | 0.47, 0.55 | **2.31, 2.20** |
| Four lanes for reads that are nearly due | | 0.45, 0.61 | 2.24, **0.58** |

† With those lanes, in all rows but the first.

In the whole model, the kept rules halved the late bytes from 7.5 to 3.8% of LRU's hits, and lowered the nodes' links from 76 to 70% used. From 2 s after the surge, each second had 96 to 99% of its found bytes on time, against 82 to 95%.
No save was shed in either run, and about 45 of 5,400 blocks were declined, so saves needed no new rule. A shorter pair of runs, on disks that were not yet full, was level: 98 and 95%, and 3 s to recover for both.

**With a recompute rate,** the quarter went from 0.47 and 0.48 to 0.48 and 0.62. The whole model kept 102% with the old rules, and was not run with only the kept ones.

## More lanes collapse

[Pressing reads](pressing-reads.md) were the best change in the rig, and did well in the quarter. In the whole model they kept 26% of the on-time bytes without a rate, and 57% with one, against 95 and 102%.
Two earlier runs through a killed primary, which also risked short heads, had kept 20 and 49%. The links stayed full, and most of what they carried was thrown away.

The likely cause was not confirmed. Past capacity every read is nearly due, so the lanes give no priority. Each lane's socket holds about half a megabyte, which the node's turns no longer order and a cancel can't take back.

## Not kept

- **A new load stays out of a node with a long backlog.** In the rig it changed nothing in a surge, and cost half a point near capacity. It was not run on real processes.
- **Reads of such loads expire soon after they are due.** No change in the rig.

## What is left

- Each figure is one run. The earlier 60% was through a killed primary, on other code and a seed that was past capacity, and was not reproduced.
- 66 a second was itself a little past capacity here: 90 to 97% of each second's found bytes were on time before the surge.
- Nodes gained no rule. They refuse by a read's time left, as before, and it is clients that end early. Blocks that are under way at such an end are still carried in vain.
