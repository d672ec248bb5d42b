# How wide to spread a prefix

**Chosen for 0.2.0:** a prefix keeps to two nodes, in runs of 64 MiB. Striping over eight disks is at 9595fdd.
[Using every link](using-every-link.md) has since replaced it with stripes over √N nodes.

## The problem

A prefix on one node loads at that node's bandwidth, and is lost only with that node. A prefix on many loads at their sum,
and the loss of any one of them cuts it short. `--spread` is the most disks that one save uses, so every side could be
measured with one build (e34d860).

## What it buys

`benchmarks/on_time.py spread`: 16 nodes capped at 1 GB/s, agent traffic of 2 to 40 MB blocks at 15 requests a second,
and one node killed halfway. One run each, of 137 requests, on 32 idle cores.

| Spread | On-time share | Worst second | Load p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | 83.6% | 52% | 151 | 789 |
| 2 | 93.8% | 78% | 112 | 500 |
| 4 | 92.3% | 68% | 107 | 592 |
| 8 | 95.7% | 88% | 78 | 178 |

## What it costs

`benchmarks/on_time.py exposure`: 16 nodes, retrieval traffic (documents of 2 to 24 blocks, each saved at once), and one
node killed halfway through 999 requests. Median and range of three runs.

| Spread | Loads cut short | Hit bytes kept, of those without the fault |
|---|---|---|
| 1 | 4 (2 to 5) | 100.0% (99.6 to 100.4) |
| 2 | 23 (17 to 24) | 97.8% (97.5 to 98.5) |
| 4 | 21 (6 to 31) | 97.6% (96.4 to 99.9) |
| 8 | 44 (41 to 54) | 95.0% (93.9 to 95.6) |
| 16 | 53 (51 to 54) | 94.8% (94.4 to 96.0) |

## The first choice, and why it was wrong

We kept 8, since a spread of 1 lost 12 points of on-time share all the time, and 8 lost 5% of the hits only round a failure.

That rested on short documents saved at once. The limit was for one save, and a conversation drew new disks at each turn, so a
long one lay on every node. With prefixes of 32 blocks and one node down, 74% of the blocks remained and 9% could be used.

## Runs

The primary now follows a new block's ancestors to the disks that they lie on. `benchmarks/data_path.sh node_down`, as the share
of prefix bytes that can be used with one node down:

| Nodes | Striped | Runs: saved at once | Runs: saved 4 blocks a turn | Target |
|---|---|---|---|---|
| 4 | 9% | 75% | 75% | 50% |
| 8 | 19% | 88% | 88% | 75% |

A branch off a shared block starts afresh. Otherwise every conversation would lie beside its system prompt.

Runs cost hit rate where a disk holds only a few prefixes, since each disk evicts by itself. On the conversation trace at 2%
capacity over 16 disks of 228 blocks, `bench policy --disks 16` fell from 15.6% to 14.7%, against LRU's 7.9%. At 5% it fell from
23.5% to 23.0%. A disk of 8 TB holds some 400,000 blocks.
