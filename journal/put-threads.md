# Puts on more than one thread

**Chosen:** the eviction policy has its own thread, and lone requests are read ahead in groups. Grants and the log's apply stay on one
thread: each was built as parallel phases, and neither gained. **The targets for puts a second are missed**, by 2 times for lone keys and
3.3 in prefixes. [Starts and pauses](starts-and-pauses.md) has the snapshots, the cold start and a promotion.

## The problem

One thread granted, applied and evicted for every put, at 14 µs for a lone one and 3.4 µs in a chain. Three times the peak allows 4 µs
and 1.25. A cold start took 14 s, and each put wrote about 1,400 bytes. [Master speed](master-speed.md) put that down to cache
misses in some forty places, which is [half of the truth](#the-roofline).

## At 60 million records

`kvkeep bench fleet --masters 1 --dir /dev/shm --records 20000 --ballast 60000000 --clients 20 --nodes 2 --disks 2 --duration 5s --load 3 --only ballast,cold --longest-log`.
The master and its load shared 10 cores of a 32-core virtual machine, whose other cores were overloaded by builds. There is one master because three
did not fit the memory to be had. The runs were within 90 minutes, in this order, and this machine varies by a third from minute to minute.

| | 0.2.0 (`7bf2ef4`) | Just before `13e8340` | About `c12e7b6` | `2d0a75b` | Target |
|---|---|---|---|---|---|
| Evicting puts a second in prefixes, beside 900,000 keys looked up in prefixes | 127,000 | **218,000** | **192,000** | **244,000** | 800,000 |
| One key a request, beside the same lookups and through a snapshot | Its benchmark can't | **96,000** | **100,000** | **120,000** | 240,000 |
| The core thread's busy share in those two | 78% | 87%, 72% | 80%, 66% | 90%, 76% | |
| The longest lookup in those two | 40 ms | **45 ms, 2.3 s** | **120 ms, 1.3 s** | 25, **170 ms** | 25 ms |
| One key a request, beside 900,000 lone lookups offered | 12,000 | **11,000** | **5,000** | **12,000** | |
| Hits a second of those | 476,000 | 254,000 | 239,000 | 550,000 | |
| Bytes a record, at worst | 122 | 125 | 121 | Not taken | 128 |

The last run met the quietest machine, had no cold phase, and queues a read's lookups together.
Ballast names its disk, so these leave out placement. An earlier run with three masters on all 32 cores gave 212,000 in prefixes.

- **The core thread is the limit for puts.** The rest of its time it presumably waits for the catalog's lock or for a core. That was not profiled.
- **Lone lookups are limited by the `io` threads,** now at 550,000 a second on these cores. In the earlier runs a third of their time went to
  waking each other. The ballast's puts share those connections, and queue behind its lookups. Other
  clients' lookups then waited out their 5 s. The benchmark of 0.2.0 makes a system call for each request, so its load differs.
- **The long lookups beside lone puts are not explained.** Lookups are answered newest first, so any shortage of cores gives such a tail, and the
  load shares the 10. They need a run with the load on another machine.

## The policy's thread

The master writes a note for each change and read. At a flush the notes leave with the policy itself, as one turn for another thread,
and come back with victims. There is one turn at a time, so the core stays a pure state machine, and the simulator delays turns by up
to seconds. [The first such thread](master-tuning.md#threads) was removed because the core blocked on it.

| Question | Options | Choice |
|---|---|---|
| Victims | A stock for each disk; orders | Orders. A stock [costs small caches hits](policy-speed.md#hit-rates), and 6,000 lent disks memory. Orders are placed only between turns, so nothing has to count those outstanding |
| Stale advice | Give the policy each object's id, at 24 bytes a record; follow slots | The master follows each victim's slot through the notes that the policy has not seen, and then names it in the log by object id and generation |
| What a grant asks of the policy | Pass reserves through its thread; a lock; atomics | Its table and ghosts are words read with no lock. A torn entry is only a wrong hint. Snapshots read ranks that way too, which removed the step that gathered 240 MB of them |
| A put that finds no room | Remember which orders fell short, and let the client's retries find out; wait for the policy | That put alone waits until the turn ends, 50 ms at most, and then asks the policy directly as before. The other way takes up to 16 retries to say "pinned" |
| Light load | Always hand off; not under 64 notes | The second, so a laptop's cluster wakes no further thread |

On a real cluster the public trace hit 24.1% and 23.8% of its blocks, and 23.8% twice under 0.2.0, in runs side by side. With disks of 160 MiB, at
speed 70, it was 33.5% and 33.1% against 33.6% and 32.8%. At that speed the small disks gave 22.0% against 22.1%, and once 16.8% against 18.5%, when
the machine was so overloaded that loads took seconds. The command is
`kvkeep bench replay --trace TRACE --speed 30 --block-size 16000 --nodes 4 --disk-size 40MiB --on-time-rate 1KB --timeout 10s`.

The policy's thread takes 1.0 to 1.6 µs of a put in a chain and 2.0 to 2.5 of a lone one, which the core thread no longer pays. At 800,000 puts a
second it would itself be too slow.

## Fewer misses on the core thread

`kvkeep bench policy --puts 3000000`: CPU time of the core thread for an evicting put, with no I/O. The four builds ran side by side on
a machine at a load average near 90, so only their ratios mean much. Each row adds to the one before.

| | Chains of 32 | Lone |
|---|---|---|
| The policy moved off | 7.2 µs | 10.4 µs |
| Read ahead for 64 keys of any clients' requests, guessing each lone put's disk from whose turn it is | 6.2 | 7.6 |
| Evict ahead in bursts for each disk | 5.6 | 6.7 |
| Guess the disks of stripes too, and reuse reservations' memory | 5.5 | 7.3 |

The last row shows no gain, so the reuse was taken out. The guess for stripes was not timed apart.

A chain now costs nearly what lone puts do, where it cost a third. Its blocks [go to twenty nodes](prefix-spread.md), and each visits a cold disk.

## Parallel apply

`6d46fff` has it, and the next commit removes it. A batch of plain puts and evictions was checked in
four tasks, decided in order, and then changed in four tasks by disk and two by key. The primary freed ranges in four more. A shared key
or range, or any other command, split the batch. A fuzzer found the same changes, slots and snapshot as serial apply, and the
simulator passed with the tasks shuffled.

`kvkeep bench policy --puts N --apply-threads T`, at that commit, times it by the clock. On a quiet machine the variants were started together,
and each parallel one was stopped unfinished, so there is only a bound:

| Records | Serial | Parallel |
|---|---|---|
| 6 million | Ended within 225 s, at 5.4 µs in chains and 7.4 alone | Not within 225 s, on 4 or 8 threads |
| 2.5 million | Ended within 130 s, at 5.3 and 8.0 µs, which is 99 s in all | Not within 130 s, on 3 or 6 threads |

Side by side on a machine at a load average over 120, which is unfair to threads, 1 million records took 7.6 and 10.3 µs serially, and 9.1 and 14.0
on four threads.

The likely reason: a batch of 384 puts has about a millisecond of work to share, and pays for three rounds of waking threads. A disk's
trees are also changed on one core and then read on another by the next grant.

## Parallel grants

`535fe30` has them, and `5983681` removes them. Where a copy goes depends on those before it, so a batch's requests were placed in order. Then four
tasks, each with a quarter of the disks, released the evicted ranges, took the new ones and sealed the grants. Last, reservations and replies were
made in order, and a block that had lost its room or its key to an earlier one was told to ask again. That moves about a fifth of the thread's instructions.

The tasks ran either on a pool that sleeps, or on threads that spin and keep their disks for good. The second is the best case for giving each disk's
allocator to one worker: nothing is woken, and the trees stay in one core's cache.

These are microseconds by the clock for a put, at 2 million records in batches of 384, as the median of five rounds. The variants ran in turn on 10 cores, in
a copy of `kvkeep bench policy --puts N --grant-tasks 4 [--spin]` that times shorter rounds.

| | In order | On a pool | On spinning owners |
|---|---|---|---|
| Chains of 32, twice | 5.2, 4.4 | 5.1, 5.3 | 4.7, 4.5 |
| Lone | 4.9 | 6.2 | 4.9 |

Three more cores bought nothing that shows above the noise. The likely reason is that each order, hold and grant crosses between cores, and the serial
phases copy them once more. Since nothing stayed, the simulator does not shuffle these tasks.

Not built: granting a victim's extent straight to the next put. It would spare the free map only when the sizes match, and compressed blocks seldom do.

## Less work for a put

Core thread's CPU time for a put at 2 million records, as the median of five rounds. The three builds shared one core at the same time, which is
the only way that their differences showed on this machine. Each row adds to the one before.

| | Chains of 32 on their own disk | Lone on its own disk | Lone, placed |
|---|---|---|---|
| Before | 4.07 µs | 5.11 | 5.73 |
| Box the large effects (`04d0501`) | 4.18 | 5.00 | 5.67 |
| Addresses inline, no directory for new keys, warm reservations, one barrier for a group of commits (`b322639`) | 3.94 | 4.60 | 5.05 |

The first gains nothing here. It stays because a server copies each effect once more, to another thread, which this benchmark does not.

`kvkeep bench policy --puts 4000000`, beside 0.2.0's at the same time: 3.9 µs in chains and 5.7 alone, against 3.9 and 13.6. A chain now goes to
twenty nodes, and did not then.

## The roofline

**A put.** An evicting put must touch about 25 lines that no cache holds: two places in the index, two records, a set of ghosts, and leaves of three
trees twice over. Waited for one by one they take 6 µs, and overlapped 0.23. Its hashes, seal and 200 bytes of encoding add about 0.3.
So one thread could reach about **0.5 µs. It takes 3.9 in a chain and 5.7 alone.**

The gap is mostly instructions. Under Callgrind, at 200,000 records, a put in a chain takes 16,250 and a lone one 21,600. About a sixth of those are the
benchmark's own, or come of its small size. 800,000 puts a second would allow some 7,000. They are spread thin:

| In a chain | Instructions |
|---|---|
| Grants, reservations and placement | 2,200 |
| The three trees and the free map | 2,000 |
| Applying: checks, pages, and finding tenants and disks again and again | 2,200 |
| The index: about nine hashes and seven probes | 1,150 |
| Encoding and decoding commands | 1,000 |
| The seal | 800 |

The policy's thread takes 1.4 µs in a chain and 2.1 alone, so at 800,000 it would be too slow as well.

**A lookup.** A key needs two misses, overlapped at about 15 ns each, and some 80 bytes encoded and encrypted: about **0.1 µs**. In prefixes of 32 the `io` threads
took **2.3 µs** a key, with the puts' messages included, and over a quarter of it in waking threads. A lone lookup also needs its share of a read and a write, and took **16 µs**. Since they are queued together it takes under 9.

## What to try next

1. Halve the instructions, under Callgrind, since no clock here can see 2%. Find a command's tenant, disk and hash once. Let the primary apply the saves that
   it proposed without decoding them. Seal grants on the thread that encodes them.
2. Split the thread by stage and not by disk: one grants, and one applies. A standby's apply takes 1 µs a put. Grants would need a view of the disks apart from the catalog.
3. Profile lone lookups again, with the load on another machine, and find why a flood on 20 connections starves other clients' lookups.
4. Explain why `descriptors_and_threads_stay_bounded` once fell to 6,262 of its 20,000 objects after a failover, on an overloaded machine.
   Orders for victims can't pile up, and a story tests that. Puts that wait for room are not counted against the limit on reservations, so they
   may have emptied the few disks that were open. It was not reproduced.

## Wrong guesses

- That the policy was nearly the only reason for a lone put's cost. Reading ahead across requests gained as much.
- That lone puts were slow in a first run, at 21,000 a second, because of the master. The benchmark sent them down the same connections
  as more lookups than those could carry, so they queued behind them. Its lookups now go to standbys, as a client's do.
- That the record limit would hold by itself. A starved policy let the records run a tenth past it, so puts now wait at a sixteenth.
- That `perf report --tid --sort sym` shows one thread. It merges a symbol's samples from all threads first, and blamed the core thread
  for the others' wake-ups.
- That a flat profile meant cache misses. This machine has no counters, and nobody had counted instructions.
- That lone puts left the core thread a third idle only because of the benchmark's system calls. With those batched, it still is.
