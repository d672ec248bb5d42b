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

`mixed` and `many-tenant` still miss 98% at 5%, and most kinds do at 2%. That was not traced. A run of which only the head is read also keeps its tail, and the caches at 2% hold only a few hundred runs.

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
The target of 100% is missed, with or without large blocks. That LRU has no headroom, where a disk keeps 4% free. And in this traffic recency is all there is to know, so the policy can at best draw level. Why it trails by 5% in the table was not traced.
