# B45: the documents disagreed with each other, or with the promises

**Found by** a review (model-written) that listed every promise in the documents at c63b927. It found 19 disagreements.

**Cause.** One rule was stated on several pages, and a change reached only some. Summaries left out the conditions that the detailed pages gave.

**Fix.** Each was settled by reading the code. Where the code falls short of the stronger statement, the bug is open.

| | Question | What the code does, and the pages now say | State |
|---|---|---|---|
| D1 | Can a removed value return? | Not through any crash, pause, partition or failover, since [B27](b27-removed-value-returns.md). It takes lost history and an older copy of a witness too | **Partly** |
| D2 | Does a promise depend on a clock? | No silence ends a roll call that lacks its majority. Only the retention and times to live go by time, and both give a miss | Settled |
| D3 | Does one bad master disk lose history? | Not among three or more. A sole master has the only copy, and `recover` goes on without the others | Settled |
| D4 | What may lose an object? | A time to live is a removal that the writer asked for. An intact disk is forgotten after the retention, as the design says, or once history is shown to be lost | Settled |
| D5 | What do two lost master disks cost? | The log loses what only they held. `recover` empties the cache only if a disk has seen any of it, since [B102](b102-minority-recovery-empties-cache.md) | Code fixed |
| D6 | What ends `history_lost`? | `recover`, the masters' current folders, or for a lender's alarm a purge, which lasts since [B14](b14-recovery-loses-or-fails.md) | Settled |
| D7 | A remove with no node up? | `UNAVAILABLE`. Lent disks are witnesses only in a cluster with no node | Settled |
| D8 | When do three masters wait? | The README lists every case. [K25](k25-masters-wait.md) says why | Settled |
| D9 | Who answers a lookup? | One master, after polling a majority. The Python page was out of date | Settled |
| D10 | Does a put replace a value? | Only one whose every copy is hidden. Otherwise it is `EXISTS` | Settled |
| D11 | Does `read_into` look its key up? | Only in a client with a local cache | Settled |
| D12 | Statuses and exceptions | `DECLINED` is a status. It and `BUSY` exit with 4. A refused version counts as the caller's mistake. A mistake changes nothing, since [B101](b101-late-size-error.md) | Code fixed |
| D13 | When does a purge empty a local cache? | At once for a running client, and otherwise as one starts | Settled |
| D14 | Is the cache warm after an upgrade? | Objects are kept, and engines start cold because their keys change. The Kubernetes page has the steps, which have not been run | Settled |
| D15 | How far may records pass `--max-records`? | By 4,096 at most, since [B7](b07-failed-puts-evict.md) | Code fixed |
| D16 | How much may pins hold? | A quarter of the nodes' disks together, of a lent disk, and of a quota | Settled |
| D17 | Does routine work lose objects? | Only what no longer fits once a node is retired. A drain evicts nothing beside room, since [B6](b06-drain-evicts.md) | Code fixed |
| D18 | Can a tenant push others out? | Not within a quota, since [B15](b15-quota-pushes-others-out.md). None is set by default. The promise always named the quota as its condition | Settled |
| D19 | What are a disk's states? | Three. `silent` and `ahead` are flags beside the state, and `unknown` is only the page's word | Settled |

**Tests.** None can show that prose agrees. A one-off script checked that every link and anchor leads somewhere, and that every test which the docs name exists.

**Cost.** None.

**What is left.** D1: the README's [known issues](../../README.md#known-issues) list the ways in which a removed value can still return.
