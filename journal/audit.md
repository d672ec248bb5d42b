# An independent audit

Do recorded histories bear the promises out? Models that wrote none of the product's features checked each version from outside.

## Packed prefixes, at 4145e8d6

A model that wrote none of the code gave the next section's recorder prompts that pack. They have up to 300 blocks, of 64 bytes to 300 KB.
They part inside runs, are saved by several workers at once and in other orders, and meet lone gets, puts and removes. All runs had TLS, local caches,
peers, lenders, one and two copies, and two workers with a `recompute_rate`. Seven had racks. In the dumps of 4145e8d6, 44% of the extents were runs, of 8.7 blocks on average.

Four runs used a release build of 5c577dfd, and seven a development build of 4145e8d6, which has the nodes' digests. The machine's load average reached 1,300.

| Promised by the README and [packing.md](../docs/packing.md) | Checked by | Cases | Broken |
|---|---|---|---|
| A block is exactly a save's bytes | Every byte read | 2,753,184 | 0 |
| A block has one value, and a removed one never returns | The order of each key's calls | 2,721,267 | 0 |
| Each block gets its own status | No refused value is read, and no stored key is `SAVED` | 1,322,865 and 256,813 | 0 |
| A reader gets only the blocks that it names | Marked buffers of failed reads. The wire was not watched | 1,126,572 | 0 |
| A removal ends that block alone, and nothing goes without a cause | Each answer about a saved key | 1,950,298 | 0 |
| Calls on lone keys find packed blocks | No miss between two hits of one value | 1,072,560 | 0 |
| Pins hold, and times to live end | Each answer about such a key | 42,937 and 42,784 | 0 |
| No overlap | Dumps under load | 915 | 0 |
| Nothing is served after lost history | Calls while `status` says so | 7,248 | 0 |

There were 7,976,371 answers and 2,722,767 hits under 1,133 faults and commands. Of those, 302 spoiled a local cache, 12 a node's disk and 11 a master's, and 5 lost history.
There was **no wrong value, loss or overlap**. The checker raised 313 other flags:

| Flags | Cause |
|---|---|
| 263 | Every node was cut off from the primary for under the [7 s](../docs/masters.md#faults) after which it goes through a standby |
| 22 | A load with a `recompute_rate` ended early, which the checker does not know of |
| 8 | On full disks, blocks with two copies were unavailable with one host down. [Eviction](../docs/eviction.md) may take one copy alone, but that it did so here was not shown |
| 7 | A prefix gave up on a block after its short wait. Why the block was not ready is unexplained, as in the next section |
| 4 | The schedule ran "everything down" as a single fault |
| 3 | A remove found too few witnesses while the primary's connections were reset |
| 2 | The key was replaced during the read |
| 2 | A call returned 0.6 s late, at the highest load |
| 1 | A master ended by SIGHUP. It was frozen when the shell that had started the run ended, which is the likely cause |
| 1 | The recorder did not forget a restored disk's old id, and so ended that run early. It was mended, and a new seed was run |

The checker can fail. It caught all 50 violations of its self-test, and 140 of 140 answers that were changed in the real records, 63 of them about packed blocks. In a control, one
family's removes did nothing and another's took a neighbour along. That drew 24,858 flags for earlier values and 191 for losses. The checker's rules were not changed.

These were tried by hand against an exact model, most with three clients, of which two had local caches. The model caught three planted errors.

| Tried | Result |
|---|---|
| First and middle blocks are removed and saved with other bytes, through snapshots, a failover, restarts, drains and a purge, with one and two copies | Right. The purge also erased the dead blocks |
| The same while a run's only disk is away, around old and empty disks, and while a backup runs before the original returns | Right. The last script first lost single copies by deleting the backup that held them, and then saved two |
| Every master goes back to before a middle block's removal, which no node's index shows | `history_lost`, and the block never returned |
| Times to live and pins that differ between a run and the blocks that replaced some of it; 400 random saves, pins and removes before a flood | Right |
| A key twice in one save | The first is `SAVED`, and the others `BUSY` |
| Compressible and mixed blocks of 1 byte to 1 MiB, prompts of 9,000 blocks, and damage to live and dead blocks | Right |
| A store of 23ba8564 is extended with runs, and one of its old disk files comes back | Right |
| 37,000 copies on each disk, so that nodes report digests, with removals while one is down and an old disk | One stall, below. Otherwise right |

It found two things:

- **A held location outlives a packed block's removal.** Nodes never hear of dead blocks. So 15 s after a remove and a new put, `read_into` without a local cache gave the
  removed bytes, where a lone key gave `MISS`. That is "that very object", as promised, but the docs say that only one "just removed" may be read. The recorder allows such a read, so its counts leave this out.
  The remedy is for a location to say that its run has several blocks, and for `Load::at` then to look its key up first. That is now done: [B640](bugs/b640-held-location-of-a-packed-block.md).
- **One get of 110,000 keys ran out its 60 s** a third of the way through, with one of three nodes down and a load average near 500. Of that run's answers 63,181 were not
  the model's. Only 14 were kept, all `UNAVAILABLE`, so the rest are unjudged. The same scenario then took 2.6 s, and 200 similar gets all finished, the slowest in 14 s. The cause was not found then. It was very likely [B680](bugs/b680-reads-that-changed-copies-for-ever.md).

Not checked: later commits, among them the changes to dials and to lookups in a quarantine; power cuts, the engines, blocks over 3 MB and scale.

## After room, pins, restores, witnesses and `recover` were replaced, at 6e134474

A model that wrote none of the code ran an earlier tester's recorder, which is not in this repository, against a development build with TLS.
Each process had its own network namespace. The machine was shared and overloaded, and every seed was new.

| Promised by the brief and the README | Checked by | Cases | Broken |
|---|---|---|---|
| A get gives exactly a put's bytes (1) | Every byte read | 822,184 | 0 |
| No earlier value, whatever disks return (1, 7) | The order of each key's calls | 806,923 | 0 |
| No overlap (2) | Dumps under load | 1,103 | 0 |
| A failed get leaves no foreign byte (4) | Marked buffers | 557,642 | 0 |
| No loss without a cause, on lenders too (5, 6) | Each answer about a saved key | 571,004 | 0 |
| Pins hold, and times to live end | The same | 8,368 and 17,588 | 0 |
| Nothing is served after lost history (7) | Calls while `status` says so | 9,947 | 0 |

Ten runs gave 3,032,788 answers and 813,700 hits under 1,039 faults and commands, of which 252 spoiled a local cache. There was **no wrong value,
loss or overlap**. The checker flagged 18 `UNAVAILABLE` answers:

| Flags | Cause |
|---|---|
| 8 | The clients were cut off from the primary for about 6 s. They go through a standby only after [about 7 s](../docs/masters.md#faults) |
| 5 | The schedule ran "every node down" and "everything down" as single faults |
| 2 | One copy had been damaged on purpose, and the other's host was down. The node logged a corrupt copy during each call |
| 1 | The key was replaced during the read, as documented |
| 1 | A save waited 5 s for room at a quota, on nodes capped at 8 MB/s. Later saves got room meanwhile, which is unexplained |
| 1 | A prefix load gave up on a block after its documented 50 ms, while commits stalled in all three clusters on the machine. Why that block was not ready is unexplained |

Five runs of `kvkeep chaos` made 249,538 puts and reads, with 54,699 hits, under 493 faults. None found a wrong value, but **two failed, because `recover`
refused**: seeds 88203 and 88205, with `--evicting --duration 90s`. Each time a master was absent, and `can_recover` waited for a disk that
had just been replaced at the same host and path. After lost history, the new disk turns dormant too, so the old one does not count as departed.
With a minority of the masters, the old one was not yet dormant. The operator is then told to add `--nodes-lost`, though every node is up.
These causes come from the logs and the code. `recover` now passes over a disk if a later one that is within reach has its address, host and path.
`a_lone_master_does_not_wait_for_a_disk_that_has_just_been_replaced` failed without that.

The checker can fail. It caught all 50 planted violations of its self-test, and 70 of 70 answers that were changed in the real records.
A control put the masters and every disk back together, which no rule can see, and drew 2,364 flags, with 730 earlier values and 1,170 losses.

The checker's rules were not changed, but the faults were. A restored disk's old id is now forgotten. One check is looser: an older clone may keep running
under a new id, so long as the original keeps its own. Two faults are new. One runs a backup and then brings the original back, and excuses no loss.
The other runs `recover` with a minority, and excuses misses if the whole cache was emptied, as it was in two of three cases.

Not checked: `resume`, witness-only nodes, two clusters with different names, upgrades, power cuts, the engines and scale. Promise 3 shows only in its effects.

## Version 0.3.0

A new recorder and checker, which share nothing with `kvkeep chaos` and are not in this repository, ran against a development
build on loopback, with a lease of 4 s. Four Python processes of two tenants put, save, remove, load and prefetch, with deadlines of
3 ms to 2.5 s. Three share a local cache, and in most runs one lends a disk. Each value, of up to 3 MB, follows from its key and
version. Every buffer is filled with a marker and inspected, hit or not. The checker caught each of three planted errors: an altered byte,
a remove that did nothing, and a remove that it was not told of. The machine was shared, and its load average reached 200.

| Checked | Under these faults |
|---|---|
| No foreign byte and no earlier value, with lookups at standbys and relayed puts, and also with clients at the primary | Masters killed, frozen, wiped and rolled back. Nodes and clients killed and frozen. The local cache's pages shuffled and its files deleted |
| A standby that wakes with old puts and removes changes nothing | It is frozen in mid-call, and the keys are changed through the others |
| Every miss of a saved key has a cause | Those faults, and nodes wiped or rolled back, a drive away past its lease, a drain while every master pauses, and one master's clock an hour or ten days fast |
| The same bytes and order on full disks, where misses are not judged | Master, node and client faults, with about 5,000 evictions a run |
| No removed value returns after lost history | Two or all masters rolled back, a sole master, `recover`, and two nodes rolled back too. Witnesses that come late, are dormant, or speak once and die. A failover, a pause or `recover` while the masters wait for them |
| A purge erases a tenant that only lost history knew | Its bytes are then in no disk file or local cache |
| Service returns | After each fault every master votes, every node's disks open, and a put, get and remove work. At b4eafaf that took 5.2 s at most |

| Commit | Runs | Results, one for each key | Faults and recoveries | Violations |
|---|---|---|---|---|
| 1835bf5 | 16 | 4,299,372 | 298 | 0, after one false alarm |
| b4eafaf | 12 | 2,069,828, with 587,070 hits | 377 | 0 |

Old values returned only within [the stated limit](../docs/recovery.md#lost-history): every master rolled back, one node that had
missed the removals, and all witnesses frozen for longer than a lease. At b4eafaf that gave 122 such reads, and none began over a
second after the first witness woke. So the checker does see this fault when it occurs.

The false alarm was 17 misses of saved keys. After a rollback, puts are acknowledged while the masters wait for the witnesses. Once
one proves the loss, every get misses, as documented, and the checker had excused that only from `recover` on.

Not checked: TLS, partitions, power cuts, a failing drive, a hung local cache, objects over 3 MB, the engine adapters, and
overload at a fleet's scale. Promises 3 and 7 show only in their consequences, and overlap was left to `kvkeep check`.

### With peers, partitions and increments, at 0cd53f5

Another model that wrote none of the code extended that recorder. Six workers of two tenants use four local caches, and read from
four nodes capped at 12 MB/s. A relay stands before every server and knows each caller, so it can hold, reset, slow, damage or
redirect any link. Eight of the 14 runs used it, and eight used TLS. They ran on six cores of a shared machine.

| Checked | Under these faults | Count |
|---|---|---|
| Right bytes, no earlier value, and a cause for every miss, with reads from peers | Peers killed, frozen, slow, firewalled, or with bits flipped on the way. Another worker, or another tenant's, at a peer's address. Caches shuffled, cut, deleted, rolled back or swapped | 63,990 hits were known to be a peer's. The relay saw 17 GB come from workers, a lender's disk included |
| A failing peer leads back to the node | The same, with no fault of a node or master | None of 66,941 keys asked for with 2.5 s or more was unavailable. A frozen worker's own calls are left out |
| The same order through partitions | A primary or a standby cut off with half of the clients, one-way cuts, random splits, and links that flap | 82 partitions |
| A purge hides and erases | Loads under way, and a failover or a dead node | 25 purges in the record or the model, and 16 followed by a search of every disk and cache |
| A start from increments loses and revives nothing | Every master killed, and increments deleted, cut or damaged on all at once | 113 starts with increments, and 816,000 keys read against an exact model |
| TLS hides bodies | | The relay saw the values' marker 93,967 times without TLS, and never with it |

With the earlier faults of masters, nodes and history, that made 3,279,280 results under 499 faults and recoveries, with **no violation**.
Service returned within 2.9 s of each fault's end. One run was repeated, as the recorder's own script had failed, after 308,483
results with no violation. The checker caught seven planted errors: the three above, a key missing from the exact model, and a peer's
earlier value, foreign bytes and miss.

| Found before that commit | Now |
|---|---|
| Loads under way at a purge wrote the tenant's bytes back into the local cache, in 7 of 15 purges. None was served | Fixed in 6dff02d |
| That fix took an old purge for a new one. A new client's first put went uncached, and 4 of 40 new clients erased the shared folder | Fixed in 917a90c |
| A test of lost history read `status` once, after a fixed wait, and failed in 1 of 20 runs on two busy cores | It waits. It still needs its witness back within a lease |
| By reading, the tests of peers could fail on a starved node, a stall of 10 s, or a put that started over | Fixed in f76a303 |

A purge under load can still log "the local cache failed" though nothing has. In a new folder, the first call of a tenant that was
once purged may keep nothing, which was read and not run.

| Changed test | Verdict |
|---|---|
| The consensus stories forgive only the lost entries; the oracle checks loaded catalogs and a sole master's clock; goodput floors; every frozen master loses its vote; bad sectors | Stricter |
| Process tests use the shipped lease of 10 s | Slightly weaker: a healthy node may now go unheard for 3 to 10 s unnoticed |
| The systemd test waits for alerts to clear | Slightly weaker: any alert may be pending for a while, where only one could |
| The fixed seeds are 400, with the same floors | Sound. Each floor is easier to reach, and every old seed still runs |
| The hot key's local cache serves no peers, and the aimed simulations have none | Sound. Neither had peers before, and peers have their own stale values and guards |
| Clients spread over all masters, in the client's stories | Sound. They follow the design, and second asks are bounded more tightly |
| vLLM's capacity is compared with the first server's | Sound. The second now has other sizes on purpose |
| The slow disk's headline may go on "; loads are late" | Sound. The rest is matched exactly, and a node at 2 MB/s does make loads late |
| The others since fc3205b | Sound. The Python, engine and deployment tests were read, and not run |

Not checked: power cuts, a failing drive, a hung cache, objects over 3 MB, the engine adapters, how long a bad peer delays a read,
and overload. Promises 2, 3 and 7 were checked no further than above.

## Version 0.2.0

The recorder and its checker share nothing with `kvkeep chaos`, and are not in this repository. Four Python processes of two
tenants put, save, remove, probe and load under TLS, with deadlines of 2 ms to 2 s. Three share a local cache and one lends a disk.
Values are bfloat16, float16 or random, of up to 12 MB. The checker caught each of three planted errors: an altered byte, a remove
that did nothing, and a remove that it was not told of. Everything ran on one machine of 32 cores, at load averages of 10 to 300.

| Promised | Checked by |
|---|---|
| Exact bytes, through compression and the local cache (1, 4) | Every buffer, hit or not, and again 20 reads later. The local cache's files are deleted, cut and shuffled |
| No earlier value, whichever masters answer (1, 7) | The order of puts, removes and reads of each key, while masters are killed, frozen, wiped, rolled back, removed and added |
| No overlap (2, 3) | A dump after each round of faults |
| No needless loss (5, 6) | Every miss needs a cause, and all keys are read back. Nodes are also cloned, wiped, and drained and then deleted |
| A demoted master takes a dead voter's place | A primary appears with no operator |
| `recover` keeps the cache with a majority, and otherwise brings no value back | Both cases, under load |
| A time to live | No miss before it ends, and no hit over a second after |
| A purge finishes, and erases | No earlier object hits after one that met faults. After a last one, the tenant's bytes are in no disk file |
| Deadlines | The worst overrun of a read was 0.08 s |
| TLS and tenants | No body or key in the traffic. No credential, another authority's and another tenant's are refused |
| The adapters | Their own tests, read against the failures that they guard. Six suites were run, and 92 tests passed |

| Commit | Recorder: results, faults, violations | `kvkeep chaos`: puts and reads, faults, violations | Simulator: seeds, failed |
|---|---|---|---|
| 1d91521 | 1,460,309; 153; **1** | 1,634,540; 779; 0 | 100,000; **2** |
| e7e5dc2 | 1,384,041; 189; 0 | 1,463,538; 778; 0 | 100,000 others; 0 |
| dd78ab2 | 2,081,227; 302; 0 | 1,614,527; 785; 0 | 40,000 others; 0 |
| e5b1cae | 1,789,393; 285; 0 | 1,031,082; 749; 0 | The first 100,000; 0 |
| 05520ab | 749,914; 118; 0, after one false alarm | 434,335; 333; 0 | The first 100,000; 0 |
| e56126e | 1,451,308; 208; 0, after one false alarm | 565,931; 340; 0 | The first 100,000; 0 |
| 4ee1a54 | 1,219,560; 249; 0 | 409,420; 304; 0 | 100,000 at 29198de, whose product code is the same, run by its author; 0 |

The violation was [a hit after its time to live](bugs.md#a-primary-that-woke-served-an-expired-object). Both seeds were
[a group that waited without need](bugs.md#that-mark-then-stopped-a-growing-group). One more alarm in the first round was the recorder's
own: the shell that had started it hung up on two frozen workers. Reading the docs' caveats found a third fault: a new file in an
empty mount point made the masters forget the drive that had failed to mount. All three are fixed.

The alarm at 05520ab was 93 misses of saved keys. The recorder had killed a node that was draining, and kept it down past its lease.
`kvkeep drain` failed and said so, and the recorder deleted the node's disks all the same, without noting their loss. With that loss
noted, it explains all 93. That round reused the recorder unchanged, run by the code's author.

These caveats remain:

- A purge does not erase the files of workers' local caches, though they serve nothing of it.
- LMCache's own connector mixes up LoRA adapters, with or without kvkeep, and a plug-in can't tell that it is in use.
- Two bad masters' disks at once can lose history unnoticed, if one is an old copy.
- A new disk on another machine with the same host name and path counts as a replacement for one that is away.

The recorder made no partition, power cut or skewed clock. `kvkeep chaos` made the first and last, and the simulator all three.

### After reports came to name copies by generation, at e56126e

A report or a release is now right only if no generation is granted twice on a disk. Reading found no history that does so. The counter
carries over a remount, a node refuses an epoch that comes again with another nonce, and a recovery that may have lost history forgets
every record. The simulator checks every grant for it. Stale slots and shared samples can only make eviction choose worse.

The recorder now also restores old images of a node's disks. A second one holds an exact model of every key, and caught a planted loss of one in 388,001.

| Run | Faults | Result |
|---|---|---|
| 260,000 and 400,000 keys on four disks, so reports of two to four pages | 10 restored images, 3 recoveries, 3 purges, 79 kills during remounts | 17,195,269 results, all as the model said. The count of records matched before any read |
| Six writers overload a record limit of 20,000 | 9 kills | 14,879 to 22,048 records, and no wrong byte |
| The same at 600, which is less than one request | 2 kills | No wrong byte, but the cache was mostly empty |

The false alarm was again a frozen worker that the recorder's shell hung up on. That run's 360,938 results held no violation, and are
not counted above. Its seed was run again in full.

| Changed test | Verdict |
|---|---|
| The local cache's fetches count in whole KiB | Sound. A handshake is 16 bytes, and the smallest chunk there is over 100 KiB |
| The fleet benchmark's figures | Weaker: a put rate of zero passed, however fast the calls. Each rate is required again, unless a call took 100 ms |
| A node of many full disks | Weaker: releases had become so short that it passed with no window. It now counts them, and fails without one |
| A hit through LMCache's own connector | Weaker: if the first hit came from LMCache's memory, the answer after the load from the cluster was not compared. Now each is |
| The other engine tests | Sound. They were read, and not run |

### After masters came to read files on several threads, at 4ee1a54

The recorder ran with three and five masters, with eviction, and with objects of 12 MB. It again caught its three planted errors.
The one with an exact model of 400,000 keys now also kills every master at once, and hands over to a master that was wiped.
Masters started 27 times from snapshots of 4 to 32 MB, and all 9,696,490 results were as the model said.

Reading found no fault in the threaded reads, the standbys' prefetch, the health of a disk whose sync is slow, or the address in a
report of an unreachable disk. No run set out to cause the last two, which have tests of their own.

Many tests had been changed so that a busy machine can't fail them.

| Change | Verdict |
|---|---|
| The fleet's audit asks again for unavailable keys (6054491) | Weaker: it forgave a miss in the same batch if the key then hit, as a planted one showed. Any miss counts again |
| Two tests wait before `forget` (5d892d2) | Weaker: they no longer needed the primary to notice a closed link. A new test does |
| The last read of routine work waits for a hit (5d892d2) | **Weaker:** a new client may find keys unavailable for a while. A miss or a wrong byte still fails it. Left, as a starved node rightly causes that |
| An election timeout of 3 s in tests that count on no failover (65e0762) | Sound for their faults, as none freezes a master. **Weaker** in one way: a primary that stalls itself for 0.3 to 3 s, as in a rotation of certificates, now passes. Left, as a test can't tell that from starvation |
| LMCache's tests run in float32 (4ee1a54) | Stricter on answers, but **narrower:** none runs LMCache in bfloat16. The adapter has no code that depends on the type |
| Both passes of the chaos read-back wait (5823147) | Sound. Every try's misses and bytes are judged, and the time allowed is the same |
| Disks in RAM (10e6c39, 1fb55f4) | Sound. No assertion changed, and the other Rust tests keep real disks |
| Waiting out the alert for no primary (451e687) | Sound. It must clear, and any other alert still fails the test |
| The other changes since b3ff6ab | Sound, and the fence test and the fleet's figures are stricter. The Python, engine and deployment tests were read, and not run |

### Tests that failed on a starved machine

None showed a loss. The first six were reproduced, on two cores beside busy loops or with a delayed sync or frozen nodes.

| Test | Cause | Now |
|---|---|---|
| A lender's 100,000 keys | A sync took over a second, so 3,072 puts went to the node, where they all hit | The node is down during the fill |
| A new disk at the record limit | The lender's puts went to the nodes too | The nodes decline puts |
| The fleet's workers, and its figures | A fill passed its count by part of a prefix. No put ended within a phase of 200 ms | Both are allowed for |
| A warm client's connections | Late reads earned copies, and the nodes' connections to each other were counted | All nodes share a host |
| Copies of hot objects | A node whose reads are late takes no copy, so the disks never filled | One reader, of 16 objects |
| Two of `bench io` | They fail if a node gets no CPU for 0.9 s, as its gets are then unavailable | Unchanged: they pass beside 50 busy loops a core |
| A purge, a firewall, a node killed in mid-read | Their set-up met a failover, a silent node, or the other copy | The set-up copes |

## Version 0.1.0

A model that wrote none of the code held the product to its interface, its seven promises and the pages on promises,
limits, commands, masters and the Python client. It used a recorder and a checker of its own, which share nothing with
`kvkeep chaos` and are not in this repository. They drive a `pip install` in a fresh environment, through `kvkeep up`
and `cluster.json` alone. Everything ran on one machine of 32 cores, at a load average that was mostly 200 to 500.

### Calls under faults

Eight threads of two tenants put, save, get, load, remove and read held locations, with objects of 1 byte to 3 MB and
deadlines of 2 ms to 2 s, on 1, 3 and 5 masters. Meanwhile processes are killed, frozen for up to 11 s, wiped, rolled
back and cloned, and sometimes all are killed together. The checker looks for wrong bytes, foreign bytes in a failed
get's buffer, an earlier value of a key, a lost object, an exception, and overlap in a dump after each fault. It caught
each of three planted errors: an altered byte, a remove that did nothing, and a wiped disk that it was not told of.

| Round | Operations, one for each key | Faults | Violations |
|---|---|---|---|
| Before any fix | 205,178 | 51 | 0 |
| After the fixes | 942,543 | 482 | 0, and one report explained below |
| Frozen nodes only | 389,109 | 82 | 0 |
| At 9d6ab9a | 611,300 | 351 | 0 |

The one report was a `MISS` with no remove, from a get that was waiting for a frozen node. The third round reproduced it
with more detail: the node falls silent, another put replaces the key, and the get finds that its object has gone.
Promise 6 allows that, so the checker now excuses a miss that overlaps a newer put. It does mean that `MISS` says "that
object has gone", and not always "the key was empty at some instant".

### The interface

Scenarios covered each call and mistake, 16 kinds of buffer, odd keys, 32 racing writers, 256 MiB objects, 150 forks
under load, a lender killed twice with 100,000 keys, damaged and truncated disk files, masters that all lose history,
junk on every port, exit codes, and 44 variants of a trace and a settings file, of which none was misread.

| Found | Now |
|---|---|
| A get of 100,000 keys overran its deadline by 36 s and loaded 1% | Fixed |
| A put gave up at once while its only nodes were restarting or silent | Fixed |
| A restarted lender missed its own objects, and a put waited for a refused mount | Fixed |
| An abort or a disconnect that overtook a quorum check left a key busy | Fixed |
| A get into an array of Python objects overwrote its pointers | Refused |
| The index held objects under 4 KiB for only 60% of a disk | 87%, for 0.4% more of the file |
| A process restarted straight after `kill -9` could find its port or lock still held. Found by reading, and not reproduced | It waits 2 s |

[Bugs](bugs.md) has the causes of the first five. These remain, by design:

- An object takes whole 4 KiB blocks, checksums included, so a disk holds half its size in objects of exactly 4 KiB.
- A dead node's namespace shows `open` and `silent` until its lease ends. After a wipe the old namespace stays listed
  at the same address, and its keys are `UNAVAILABLE`, not `MISS`, until they are put again or it is forgotten.
- A sole master that is rolled back within a heartbeat of its last changes loses them unnoticed.

### Assumptions about other code

| Read | Against | Result |
|---|---|---|
| Elections, persistence, commit and heartbeats in `consensus` | raft 0.7's `raft.rs` and `raft_log.rs` | Sound. A candidate stands only with its log stored, as `become_leader` asserts, and a heartbeat's commit index is clamped before `commit_to` |
| Syncs, renames, locks and direct I/O | What `fsync`, `rename`, `flock` and `O_DIRECT` guarantee, from knowledge and not the man pages | Sound. A master that exits on a failed sync may read the unwritten pages back from the page cache, so treat its disk as bad |
| The vLLM connector | vLLM 0.32's block hashes, failure policy, failed loads and streaming sessions | As assumed |
| The SGLang backend | SGLang 1.0.1's page hashes | As assumed. It can't see a weight update under the same version, and its page says so |
| The LMCache and transformers adapters | Their own code, and the shape of LMCache's completions | Nothing found. No engine was run |

### Tests that had been changed

| Change | Verdict |
|---|---|
| The mangled-message harness drops sends to mangled addresses | Sound. It drops only what names no master, as a network would |
| The rejoin story's trigger | Stricter: it fails with the fix taken out. It knows an append by its length, which is brittle |
| The model's quick bounds | Weaker. They omit the bound at which "trust a master once it has voted" is shown to fail. The wider bounds include it and pass, in 8 minutes, but CI does not run them |
| Over a quota is a status | Sound. The test names the exact cause, and a quota is not the caller's mistake |
| The altered location | Sound. It reaches both the tenant check and the identity check, and the node's tests alter the owner's own |
| The count of timed lookups is `>=` | Slightly weaker, and sound, since a slow read looks up again. Hits and misses are still counted exactly |
| The mount fence's guard test looks for an admitted stale grant | Weaker as evidence: it shows that the check works, not that a promise needs it. The new oracle makes every other seed stricter |
| The levelling-off test turns off huge pages and delayed purging | Sound for leaks, with the same limits and load. It no longer covers resident memory under the default allocator settings |

The earlier forms of the harness, the quick bounds and the three `operations` checks are not in history, so those were
judged as they stand. The audit itself changed two of the node's tests to follow the larger index.

### A repeat at acf204d

A second checker, which also wrote none of the code, ran the audit once more on a fresh install. Six runs of 120 s made
354,879 operations under 199 faults, with no violation, and the ten interface scenarios passed. Beside them,
`kvkeep chaos --duration 90s` with `--seed 9001`, and with `--seed 9002 --evicting`, made 41,848 puts and 102,246 reads under
183 faults, with no violation. Nothing was rerun. These records check promises 1, 2, 4 and 5, and 6 where nothing is evicted.
They show 3 and 7 only by their consequences, and hold no power cut or time to live.

Four later changes to tests were read, and are sound. The fleet's tests moved with their limits unchanged. The commit test
and the cache test follow deliberate changes, a wait of 20 ms and keeping from the fourth read, and are as exact as before.
`Cluster::status` now waits 60 s for a master, so it no longer notices a short stall, which no test was meant to. One thing
was lost: the three reads in `saved_objects_read_back_after_a_restart_and_pass_an_audit` no longer reached the cache on tmpfs. They are five now.

### After the master's redesign, at 49b550c

A third model that wrote none of the code extended the recorder. It now also judges `exists` and `EXISTS`, looks again at the
buffers of a prefix that ended short, and fails a call that overruns its deadline by a second. It caught a planted error of each
kind. Each run lasted 50 s, on at most six cores of a shared machine. A master has no crew on so few, so in four runs the servers
were told that there were 32.

| Run | Operations | Faults | Violations |
|---|---|---|---|
| Beside two `chaos crowd`, at a median of 119,000 lookups a second | 96,792 | 21 | 0 |
| The same at 90,000, evicting from disks of 10,000 objects | 36,567 | 14 | 0 |
| Five masters at a record limit of 30,000 | 45,189 | 21 | 0 |
| Two cores, with nodes wiped, rolled back and cloned | 92,200 | 26 | 0 |
| One master on two cores, from `pip` | 57,898 | 19 | 0 |
| 66 nodes, so that homes are planned | 72,359 | 32 | 0 |
| `kvkeep chaos --seed 100` | 152,028 | 48 | 0 |

The crowds had 9.5 million lookups answered, none wrongly. Misses are not judged in the second, third and sixth runs, where
objects are evicted. No call overran by more than 125 ms. The same runs at ea4f10d also passed. The ten interface scenarios passed, and so did these:

| Promise | Seen |
|---|---|
| A prefix waits for a block that is about to be saved | It gets one saved 20 ms later. If none comes it waits 76 ms at most, and in about 10 of 300 calls |
| A prefix leaves a frozen node | After 183 ms with a timeout of 2 s, and 546 ms with 8 s. Later calls take 62 ms |
| Eviction from large disks, across a failover | 96% full, with every hot and pinned object kept. 1% to 4% of objects had lost an earlier block |
| Under about four times the load that it can carry, some calls finish | 292 of 1,500 loads were whole, but only 45 saves. Most saves stored a part |

| Read | Against | Result |
|---|---|---|
| Three quorum checks in flight | raft 0.7's `step` | Sound. They take only the term from the library, and a reply counts only in its own term and boot |
| Steering the allocator | mimalloc 3, in libmimalloc-sys 0.1.49 | The option's number and the forced purge are right. A range that was partly reused is purged in pieces: 445 of 482 purges in one trace were of 64 KiB |
| The crew | rayon-core 1.13's `join`, `yield_now` and broadcasts | A helper could begin its endless loop inside a stolen task, at a start. Not reproduced, and now prevented |

It also found that [`chaos crowd` could panic](bugs.md#a-crowd-mixed-up-its-two-clients-calls), that a prefix which waits for a save
can raise after it has filled buffers, and that `pip`'s command has the system's allocator. The first is fixed and the docs now state the
others. The earlier audits used `pip`'s command, so they never ran mimalloc.

Two first alarms were the audit's own. Overruns of seconds went once the recorder stopped timing its own checks, and the first
overload scenario had no hits, as it ran its loads after 48 GB of saves on 1 GB of disks. Not checked: power cuts, TLS, a slow node or link, hot copies, write budgets,
the engine adapters and the figures. Promises 3 and 7 show only in their consequences.

### Open

`a_join_storm_and_a_frozen_primary_cost_no_healthy_node_its_keys` failed once in 29 runs, in a full suite at a load
average near 450: 110 disks were told to mount again, and its audit of the records passed. The cause was not found. The
test counts every such order as an expiry, though a heartbeat that crosses a promotion also draws one.

The same check later failed in two tests of one full run. The fleet's nodes are tasks of the test program, which ran 95 other
tests beside them. Timed at the sender, their heartbeats left up to a second late at a load average of 60, so at several
times that load the 3 s lease probably did run out. The fleet's tests now have a program of their own, with the same limits.

After the fixes that the simulator's first 100,000 seeds led to, the check was repeated at c815ede: 329,776 operations and 139
faults from the recorder, and 25,277 puts, 61,169 reads and 53 faults from `kvkeep chaos --seed 9101`. Neither found a violation.

After one more fix in the client, the recorded runs were repeated at `07d140f`: eleven runs of 50 s, with 797,427 operations
under 288 faults, and no violation. The interface scenarios were not repeated.

## With keeps and encryption

An independent tester (model-run) gave the recorder tenants that keep and encrypt. Two runs made 43,410 checks of kept blocks and found no early miss, where a control without `keep` found 3,579.
One rule is looser: a time to live that equals the keep may last a second longer, as the manual says.

After the last fixes, two more runs recorded 2,981,601 answers under 304 faults, with no wrong or lost value. They shared the machine with other tests, and raised 11 flags:

| Run | Flags |
|---|---|
| `wreck`, seed 801 | One get ended `UNAVAILABLE` after 0.1 s, on a client that has a `recompute_rate` |
| `history`, seed 802 | Nine calls were `UNAVAILABLE` during a single fault. The three that were printed were saves, while the primary was cut off from its clients for 6 s. One save was `DECLINED` for no known reason |
