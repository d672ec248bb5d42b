# How do a machine's workers share a cache, when any of them may freeze?

**Chosen:** a data file of pages, and a log of events that each worker replays into its own copy of the index.
[The local cache](../docs/local-cache.md) describes it.

## The problem

Eight workers need one index, one size limit and one fetch for each object. Any may be killed or frozen at any instruction,
and the files may be cut short or deleted. One fact makes that cheap: each chunk's checksum is bound to the object's id, so
the index has to be useful, not right.

## Options

Only the last was built. The others fail a requirement on paper.

| Design | Why not |
|---|---|
| An index in shared memory, under a robust mutex | A frozen holder blocks everyone. A file that is cut short kills whoever has it mapped. |
| The same without locks | The same `SIGBUS`, and a killed writer leaks its pages. |
| One worker or a daemon serves the others | It may be the frozen one, and a daemon is one more thing to deploy. |
| A file for each object | The size limit needs a shared count anyway. A frozen reader keeps a deleted file's memory. Each fill allocates and clears pages. |
| A set-associative file of chunks | Fixed slots waste what compression gained, and objects are lost piecemeal. |
| **A log of appends** | The kernel orders them, and no one holds anything. The size is bounded by construction, and the policy is an ordinary state machine. |

The log costs a copy of the index in each process, and a few system calls for each object.

A worker that waits for another's fetch needs to know that it is running. A file lock shows a death but not a freeze. Progress
in bytes makes every worker fetch just when the nodes are busy and slow. So a worker with claims appends a pulse.

## What to keep

The share of the cluster's hits that are local, on the public conversation trace, from a model of the policies alone with an
unlimited cluster. The trace has 182,790 blocks.

| Blocks in each cache | Machines | LRU | Segmented, 80% protected | And remembering twice as many names |
|---|---|---|---|---|
| 1,000 | 4, at random | 14.0% | 13.8% | 16.5% |
| 1,000 | 4, with affinity | 23.6% | 22.0% | 38.9% |
| 4,000 | 4, at random | 29.8% | 27.4% | 28.4% |
| 4,000 | 4, with affinity | 71.2% | 51.9% | 68.2% |
| 12,000 | 4, at random | 45.2% | 45.1% | 45.5% |
| 12,000 | 4, with affinity | 96.5% | 92.7% | 92.9% |
| 12,000 | 16, at random | 25.7% | 25.7% | 25.7% |

Routing matters far more than the policy. Protection alone costs up to 19 points against LRU, and the memory of evicted names
wins nearly all of that back. We protect 75%. Protecting whatever is fetched from the cluster, which has been reused by
definition, gained up to 4 points, but one scan would then flush the cache.

## The CPU of a hit

The aim was 0.2 s/GB. Eight workers that load one prefix together take 0.33 on Zen 5, and 0.55 on Zen 3. Decoding is 45% of that,
the copy out of the page cache 25%, waking threads 14% and the checksum 10%. With AVX2, decoding alone takes 0.16. The copy has to
stay, since pages can be given to another object between a check and a use.

Much of the rest is waiting for memory: held to two cores, the same run takes 0.22 on Zen 5. Fewer threads save little, and
slow a worker that loads alone, so it keeps 16. Two runs each, on a busy Zen 5:

| Threads for each client | Eight workers, CPU s/GB | One worker, GB/s |
|---|---|---|
| **16** | 0.33 | 19 to 23 |
| 4 | 0.29 | 11 to 13 |
| 2 | 0.28 | 8 to 11 |

## Wrong guess

Claims can't be evicted, or those who wait for them would fetch again. At first nothing bounded them, so one long prefix claimed
the whole cache and flushed the protected objects, while a scan of single objects did not. Now claims take only unprotected
room, and the rest of the prefix waits for its own head.

## A folder in trouble

**The problem.** Chunks were written on the lanes' threads, a claim was dropped on whichever thread ended its call, and
`exists_locally` read the log on the timer's. So a hung drive stopped every call, deadlines included. We had designed for a frozen
*sharer*, and taken the folder itself for granted. No test had a folder that blocks; one now freezes an ext4 file system.

**Chosen:** only the cache's own threads touch the folder, and every wait for them is timed elsewhere. Writes go behind the transfer
through a bounded backlog, at the cost of one more copy of each chunk. The options below were weighed, not built.

| Option | Why not |
|---|---|
| Write on the lane, and time out | A thread that is blocked in the kernel can't be timed out |
| The lane waits for room in the backlog | A slow drive would slow every miss and save, as before |
| Drop any chunk that finds the backlog full | Lanes interleave objects, so steady overload would spoil nearly all of them. New objects are refused first |
| A fixed time after which the folder counts as hung | 50 ms gives up on a healthy folder on a busy machine, and 1 s is beyond an engine's whole timeout. An eighth of the call's timeout needs no figure |
| Give up at half the timeout | Seven workers that wait for the eighth's slow fetch would all fetch again, over a link that is already full |

A cache that had shrunk on a full file system stayed small for good. It now grows back.

## Turns of the log

**The problem.** Each generation began with a snapshot. The sharer that reached the end encoded the index, and every sharer then
decoded it, under the lock that hits need. With 300,000 objects that took a second.

**Chosen:** a sharer that has read a generation to its end already has the next one's index, and a running hash of the events proves
it. So the next generation starts empty. Its snapshot is for newcomers only, and a background thread builds it from the files as
a newcomer would, which needs no lock and no copy of the live index. If that sharer dies, the next turn writes a snapshot in line, once.

`cargo run --release -p kvkeep-local-cache --example turns`, 8 sharers and 300,000 objects, three runs on a machine with a load
average of 40 on 32 cores:

| | Longest hit | Median |
|---|---|---|
| A snapshot at each turn (7bf2ef4) | 898, 1,030 and 1,109 ms | 46 to 56 µs |
| In the background | 43, 49 and 133 ms | 54 to 63 µs |

## A test that counted on the clock

`a_crowd_fetches_each_object_once` allowed 109 fetches of 100 objects, and once counted 112 beside the other tests. It passed 100 of 100 runs alone, and three beside
eight busy loops on its two cores. Pausing its process 25 times for 70 ms gave 113 in one run of three: a sharer that is silent for 50 ms loses its claims, as designed.
So no count is right for every machine. The test now gives its sharers endless patience and demands exactly 100, which held in three runs with those pauses.
A second test shows that a sharer which is slow but running keeps its claim, which the old bound had covered by the way.
