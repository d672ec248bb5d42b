# The hit rate of packed and mixed blocks

## Partial last blocks

Packed traffic hit 91 to 98% as often as unpacked, at a capacity of 5% of the distinct blocks. The [main cause was known](finding-blocks-in-runs.md#hit-rate): a prompt's partial last block is never read again, and stays as long as its run.

| Option | Verdict |
|---|---|
| Always make the last block a run of its own | 98.2 to 99.8% at 5%. But the engines save only whole blocks, and would pay twice the records for nothing |
| Only in runs of up to 8, or 16 | 97.4 and 97.7% on the trace |
| Free the end of a run when a turn leaves it | Not built. A copy's extents would change after its write |
| **Cut it off while the tenant's turns are seen to replace such blocks** | Below. It needs no setting and no new message, since the primary answers `Recut` |

It costs such a tenant one more record and one more round trip for each save. So it stops near the record limit, and for runs of over 32 blocks. All generated traffic has partial blocks, so `bench replay` pays that too.

`kvkeep bench policy --run-blocks 24`, as a percentage of the unpacked hit rate. The ranges are over three seeds, of which only the first was used to choose.

| | Before, at 5% | Now, at 2% | At 5% | At 10% |
|---|---|---|---|---|
| Public trace | 94.9 to 95.4 | 95.1 to 97.3 | 98.0 to 98.3 | 99.3 to 99.8 |
| `chat` | 91.1 to 91.9 | 93.2 to 95.5 | 98.6 to 99.3 | 99.7 to 100.2 |
| `agent` | 97.8 to 98.5 | 96.5 to 99.2 | 98.1 to 99.4 | 98.3 to 98.5 |
| `retrieval` | 97.8 to 98.4 | 98.5 to 99.8 | 99.2 to 100.0 | 99.9 to 100.0 |
| `many-tenant` | 97.0 to 97.7 | 95.5 to 98.0 | 97.6 to 98.3 | 99.2 to 99.4 |
| `mixed` | 96.7 to 97.1 | 95.6 to 96.8 | 97.2 to 97.6 | 99.3 to 99.5 |
| `long-agent`, one seed | | 98.6 | 100.3 | 100.8 |

`mixed` and `many-tenant` still miss 98% at 5%, and most kinds do at 2%. [Unread tails](#unread-tails) are much of that.

A real cluster agrees, in one run each: `kvkeep bench replay --traffic chat --sessions 400 --block-size 16KB --nodes 3 --master-count 1 --disk-size 24MiB --clients 4 --rate 500 --prefill 2000 --duration 15s --no-recompute-rate` hit 54.3% before and 56.9% now.

Each step by itself, with the first seed at 5%:

| | Trace | `chat` | `mixed` |
|---|---|---|---|
| Before | 95.4 | 91.9 | 96.7 |
| Runs of up to six blocks get the ghosts of their blocks. At 2% that gains 4 points on the first two | 93.8 | 92.9 | 97.5 |
| The cut, as first learned | 97.0 | 95.4 | 97.5 |
| A cut block that has been evicted no longer counts as one that was gone on from | 97.4 | 98.8 | 97.5 |
| A quarter of the turns are enough, in place of half | 98.3 | 98.7 | 97.3 |

The first learner undid itself. Cut blocks are evicted first, and the next turn then seemed to go on from the end of its chain.

## Unread tails

A run of which only the head is read keeps its tail. A changed copy of `bench policy` at 7d03ce9d, which was not kept, counted those blocks at every hundredth request, and could free them after each read.
The hit rates are percentages of the unpacked one, on one disk, over three seeds.

| Traffic and capacity | Tails, % of the cache | Runs of 24 | Tails freed | Runs of 8 | Last block always cut |
|---|---|---|---|---|---|
| Trace, 2% | 1.4 to 1.7 | 95.1 to 97.3 | 96.6 to 97.4 | 97.5 to 99.3 | 97.4 to 99.1 |
| Trace, 5% | 4.0 to 4.2 | 98.0 to 98.3 | 99.2 to 99.8 | 99.4 to 100.0 | 97.8 to 98.3 |
| `chat`, 2% | 4.9 to 9.1 | 93.2 to 95.5 | 97.9 to 99.8 | 96.3 to 98.6 | 93.6 to 97.6 |
| `chat`, 5% | 2.0 to 3.7 | 98.6 to 99.3 | 100.3 to 101.1 | 99.4 to 99.7 | 98.6 to 99.6 |
| `mixed`, 2% | 4.6 to 6.9 | 95.6 to 96.8 | 98.3 to 101.0 | 99.9 to 101.3 | 97.5 to 98.9 |
| `mixed`, 5% | 3.9 to 4.3 | 97.2 to 97.6 | 98.9 to 99.2 | 98.8 to 99.0 | 98.2 to 98.5 |
| `many-tenant`, 2% | 3.6 to 4.7 | 95.5 to 98.0 | 97.8 to 99.5 | 99.2 to 101.4 | 98.3 to 99.3 |
| `many-tenant`, 5% | 4.7 to 5.6 | 97.6 to 98.3 | 99.3 to 99.6 | 99.1 to 99.3 | 98.2 to 98.5 |
| `agent`, 2% | 4.5 to 5.2 | 96.5 to 99.2 | 98.2 to 101.2 | 100.4 to 104.2 | 96.0 to 102.3 |
| `agent`, 5% | 2.0 to 2.5 | 98.1 to 99.4 | 99.3 to 99.5 | 99.6 to 100.2 | 99.2 to 99.6 |

- **Tails are more than half of the loss at 5%, in most runs.** Tails of one block hold at most 0.7% of the cache, so these are not the partial blocks. Freeing them meets 98% at 5%, but not always at 2%. It would change a copy's extents after its write.
- **Runs of 8 do about as well,** for up to three times the runs.
- **A tenth more disk** gives 98.5% or more in every run.
- **Unexplained:** the trace at 2% has few tails, and still loses 3% without them. Runs of 4 give it 95.3 to 98.2%, which is worse than runs of 8.
  Rows at 2% are also noisy: freeing only the tails that will never be read did up to 2.9 points worse than freeing all.

## Long chains beside large blocks

Long chains of small blocks got gaps in their middles beside blocks of 40 MB. A put that is over 64 times the mean object evicts whole windows of the disk, and a window was priced by its own blocks alone. So one put cut dozens of chains, and
all that followed each cut was lost. A window now costs those blocks too. In its test a put of 350 blocks made 1,002 unreachable, and now 174.

A real master with stand-in nodes held four disks of 5,000 units. It served 1,500 turns of 40 conversations, of 400 to 2,000 units each. A third had blocks of 350 units, and the rest of one. These are hit bytes over those of an LRU of 96% of the disks, for two seeds.

| Blocks to a run | With no large blocks | Before | Now |
|---|---|---|---|
| 1 | 88, 90% | 73, 71% | 81, 80% |
| 4 | | 85, 78% | 87, 79% |
| 24 | 93, 95% | 96, 95% | 96, 95% |

So packing had already removed this cause, since runs are too large to need windows. A replay of e063cba5 on four real disks of 48 MiB agrees: 95.3% of LRU's bytes with blocks from 7 KB to 2.5 MB, and 96.3% with only the smallest.
The target of 100% is missed, with or without large blocks. That LRU has no headroom, where a disk keeps 4% free. And in this traffic recency is all there is to know, so the policy can at best draw level.

### The loss comes with the number of disks

That harness is not in the repository. A trace like it has 1,500 uniform draws from 40 chains of 400 to 2,000 blocks, and no large ones. It was played with
`bench policy --evict-ahead --capacity-blocks 20000 --disks N`. These are percentages of the hits of an LRU of 19,200 blocks, over three seeds.

| Disks | Unpacked | Runs of 24 | Their blocks behind a gap at the end, % | A real cluster | Its used space that no prefix reaches, % |
|---|---|---|---|---|---|
| 1 | 97 to 102 | 99 to 103 | 0 | 98, 97 | 1, 1 |
| 4 | 85 to 88 | 89 to 94 | 7 to 17 | 99, 95 | 3, 8 |
| 16 | 67 to 71 | 69 to 73 | 20 to 44 | 86, 89 | 20, 22 |

The real cluster was cce27b73 with 96 MiB in all, blocks of 4 KiB and one request at a time, for two seeds. Its LRU had 96% of that space. Runs ended after 40 s, which on 16 disks was 800 to 870 requests.

**One disk draws about level with LRU. On several, chains get gaps.** A chain lies on several disks and each evicts for itself, so one drops its part while the blocks behind that stay on the others.
Headroom is not the cause: with none, and LRU's capacity, four disks get 88 to 93% in runs of 24. Chains that grow by 24 blocks a turn get 97 to 101% on one disk, and 91 to 97% on four.

| Tried in the benchmark, with runs of 24 | 4 disks | 16 disks | Cost |
|---|---|---|---|
| A stripe of one disk | 98 to 101, with no gaps | 69 to 74 | A load gets one node's bandwidth. On 16 disks about half of the chains are larger than a disk |
| Evict from all disks until the one in need has room | 77 to 80 | 52 to 54 | It ends most gaps, but evicts where no room is needed |
| 4% more disk | 96 to 97 | | |

A chain here is a quarter of one of four disks. Caches of many more chains were not measured, though the public trace [loses nothing on 16 disks](eviction-policy.md).
Why a real master loses only about half as much as the benchmark is unexplained. So is the further loss of unpacked chains beside large blocks, which the benchmark can't play.
