# B43: the scale model collapsed near its capacity

**Found by** the project's own benchmarks. None of those runs let the load fall, so nobody knew whether a collapse outlasted it.

**Runs.** `benchmarks/falling_load.py`, with the product at 45d4ed2, on an otherwise idle machine of 32 cores, once each. The rate falls after 65 s of the 120 s.
The shares are of an LRU cache's hits, in spans of 10 s. No run had a wrong byte or an overlap.

| Run | Requests a second | On time before the fall | After it | Loads cut short |
|---|---|---|---|---|
| No fault | 65, 65 | 99 to 101% | 99 to 100% | 0 of 7,818 |
| Killed primary | 92, 40 | 14 to 46% | 100 to 101% | 700 of 8,135 |
| A tenth of the workers frozen | 85, 40 | 51 to 60% after the freeze | 94 to 100% | 382 of 7,693 |
| One block in 16 of 40 MB, no peers | 23, 8 | 40 to 69% | 86 to 105% | 395 of 1,885 |
| The same | 12, 12 | 93 to 102% | 88 to 104% | 49 of 1,441 |
| The same with a deadline of 20 s, not 3 s, on a busier host | 12, 12 | 52 to 74% | 58 to 79% | 3 of 1,441 |
| Killed primary | 140, 40 | 0 to 9% | 0 to 29% | 1,870 of 11,266 |

**What they show.** The three recorded collapses repeat, and each ends within 10 s of the fall. They are lateness past capacity, which the README's limits state.

At 140 the replay itself falls thousands of requests behind, and it sheds none, so the cluster's load had not yet fallen when the run ended.

With blocks of 40 MB, a long prompt needs most of the 3 s on its worker's link alone, and the longer deadline removes nearly all short loads.

**The last three.** That run kept no causes, so half of the model was run again with each short load's cause printed (debug builds, 6 requests a second, once each).
With CPU to spare, 96% were on time and none of 681 loads was short. Kept to three busy cores, 27% were on time and 79 of 698 were short:

| Cause | Loads | Verdict |
|---|---|---|
| A node refused the load | 47 | In part a bug, [B431](b431-large-blocks-refuse-loads.md), which needs no overload. Other refusals came with hundreds of MB waiting at the node |
| A node was silent for 0.9 s | 25 | As [documented](../../docs/under-load.md#a-node-fails-or-is-slow) for a node that gets no CPU |
| The deadline passed | 7 | Lateness past capacity |

The run with three short loads had only 52 to 79% on time, so its busy host was past its capacity too. Which of these causes those three had can't be told.
