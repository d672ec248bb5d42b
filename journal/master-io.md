# Getting requests to and from the primary's thread

This is version 0.1.0. Lookups have since [left that thread](lookups-without-a-primary.md), and the shards [went with them](master-tuning.md).

## The problem

Peak traffic is 460,000 one-key messages a second each way, over 6,000 connections. The thread that owns the state spent 15%
of its time in futex calls, and a chore could hold a lookup for 40 to 400 ms with no long turn on that thread.

All numbers are from `bench fleet` on 32-core virtual machines, with the folders on tmpfs. Unless a table says otherwise each
is **one run, on a machine where others were compiling**, with the benchmark given a larger share of the scheduler. Medians
repeat well there, and tails do not. The master's logic was being made cheaper at the same time, so only runs of one program,
or of neighbouring commits, are compared.

## How the time was found

A temporary build kept a histogram for each stage. At peak, with 3 million records, after the first step below:

| Stage | Median, ms |
|---|---|
| From due to sent, in the benchmark | 1.0 |
| In the inbox | 0.3 |
| Waiting for a quorum | 2.2 |
| The turn that answers | 0.7 |
| From the core thread to a shard | 0.1 |
| The whole lookup | 5.8 |

## What was tried

| Step | Outcome | Kept |
|---|---|---|
| Shards that read and write their own sockets, and naps in place of wakes (`c779e57`) | At half of peak the core thread went from 93% busy to 73%. The I/O threads went from 5.3 cores to 4.1 | Yes |
| Three quorum checks in flight, not one | At 0.7 of peak the wait for a quorum went from 1.7 to 2.0 ms to 1.0. The run with one had the busier machine | Yes |
| Flush once before a turn's puts | Median 2.4 ms to 2.1, p99 7.6 to 6.4 | Yes |
| A scheduler slice of 0.3 ms for threads that wake often | On a machine that ran nothing else: p99 15.4 to 9.4 at peak, and 5.2 to 4.0 at 0.7 of it | Yes |
| Grow the table of descriptors at the start | Shards had stalled 39 to 42 ms as 6,400 peers connected. They then did not | Yes |
| Handshakes and dumps on threads of their own, and peers' sockets on the peer thread's reactor | Not timed apart from the shards | Yes |
| Purge only on a background thread, and seldom under load | Time that the core thread spent clearing or dropping pages in 9 s, at 16 million records: 89 ms to 62 | Yes |
| That thread also touches 32 MB of spare blocks (`69cd9b0`) | 59 ms against 62. With it and the purging, three runs gave a p99 of 18 to 25 ms, against 16 to 29 with neither | No |
| Never purge | At 0.7 of peak p99 5.2 to 3.4, and at peak 15.4 to 12.5. Memory would stay at its highest mark | No |
| Yield after each page of a report | With 100 lenders of 100,000 keys, the slowest lookup went from 201 ms to 84 and 136. With 40 lenders it was 23 | Yes |
| Take 8 reports at once, not 32 | With 40 lenders: 66 ms against 23, and 0.44 s to open against 0.14 | No |
| Standbys confirm from their peer thread | Not built. Their median turn is 0.2 ms, and the decision would leave the code that the simulator runs | No |

Fetching a turn's batches ahead was chosen from a profile, and not timed.

## Changes to the benchmark

These correct the measurement, and are no gain in the product. The rates, the mix and the rule that latency runs from when a
request was due are as they were.

| Change | Why |
|---|---|
| Each member stays on one thread, which naps before it waits | 6.1 cores to 4.8 at half of peak. Over loopback the master paid for waking its clients. The naps count in every latency |
| Its own alarms, in place of tokio's timers | Requests left 1.0 ms late at the median, and now 0.2 |
| A disk's index is 16 tables, and reports are sorted on a few threads outside its lock | Both could stop threads that time lookups. A precaution: not timed |
| 1,024 clients in `lookups`, not 512 | The primary was idle an eighth of the time. The phase now also reports its p99 |
| A pause includes lookups that fail, that are unanswered when the chore ends, or that were due but unsent | They had been left out, so this is stricter |

## Where it stands

`lookups` reached 8.1 to 8.3 million a second in three runs at 6 million records, so the I/O path does not bound it at 6.

| The slowest lookup, ms | Before: 6 million records, 0.3 of peak | After: 6 million, half of peak | After: 12 million, 100 lenders of 100,000 keys |
|---|---|---|---|
| Join | 80 | 20 | 41 |
| Re-report | 241 | 46 | **84 and 136** |
| Dump | 97 | 7 | 19 |
| Catch-up | 416 | 25 | 31 |
| Expiry | 54 | **53** | 23 |
| Forget | 51 | 14 | 27 |
| A master's return | Not run | 14 and 17 | Not run |

The machine was busiest in the first column. Of the 53 ms, 46 were one turn of the primary, whose cause was not found.

**A p99 of 5 ms at peak was not reached.** The best runs gave 5.6 to 9.4 ms at 2 to 6 million records, and 3.4 to 5.2 at 0.7 of
peak. One run at 60 million, on disk, gave 62. What is left:

- Cores. The masters and the benchmark take 24 of the 32, of which 15 are socket work. Shards then wait a tenth of the time
  for a core. On a machine that ran nothing else, the p99 went from 16 to 71 ms with the time that its host withheld.
- First touches. Each huge page costs 3 to 10 ms here, on whichever thread gets it, about once a second on the core thread.

**Nor is a re-report under 50 ms.** A lender's lookups share a connection with its report, and probably wait behind 3 MB of it
while 31 others arrive. The benchmark's own sending was up to 71 ms late meanwhile. At 60 million records only the join was
measured, at 41 ms, and the snapshot, at 144.

## Wrong guesses

- That a thread can warm the allocator's next blocks for the others. mimalloc starts each thread's search at another place.
- That starting a master stalled the benchmark in `fork`. It already used `vfork`.
- That the threads which spin beside the core thread had made the tail worse. They take 5.6 cores at peak, but runs without
  them were no better.
- That three threads were spinning before those existed, as `top -H` showed. By `/proc/PID/task/*/schedstat`, no master's
  main thread used 2% of a core.
- That `nice` keeps a build out of a benchmark's way. Each terminal session is scheduled as a group of its own.
