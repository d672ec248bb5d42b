# Puts on more than one thread

**Chosen:** the eviction policy has its own thread, lone requests are read ahead in groups, and snapshots are written and loaded in
parallel. The log is still applied on one thread: applying it in parallel phases was built, and was slower.
**The targets for puts a second are missed**, by a factor of three to four.

## The problem

One thread granted, applied and evicted for every put, at 14 µs for a lone one and 3.4 µs in a chain. Three times the peak allows 4 µs
and 1.25. A cold start took 14 s, and each put wrote about 1,400 bytes. [Master speed](master-speed.md) shows why: the time is cache
misses, in some forty places.

## At 60 million records

`kvkeep bench fleet --dir /dev/shm --records 200000 --ballast 59800000 --clients 50 --nodes 4 --disks 2 --duration 8s --load 3 --only ballast,cold`,
on one 32-core virtual machine that holds all three masters and the load, with a profiler attached. One run, just before `6d46fff` landed. The old figures are from
other days, and this kind of machine varies by a factor of two.

| | 0.2.0 | Now | Target |
|---|---|---|---|
| Evicting puts a second in prefixes, beside 900,000 keys looked up | 141,000 to 279,000, beside 300,000 | **212,000**, with the core thread 97% busy | 800,000 |
| One key a request, offered 240,000, through a snapshot | 38,000 to 65,000 | **69,000**, with it 63% busy. Of 900,000 lookups, 385,000 hit | 240,000 |
| Longest lookup in prefixes, and at one key a request through a snapshot | 55, 96 ms | 24, **43 ms** | 25 ms |
| Cold start, 4 s after a snapshot ended | 14 s | 3.8 s, of which the snapshot takes 2.3 | 5 s |
| Bytes a record at the worst | 127 | 127.9 | 128 |

A start just before the next snapshot would replay 6 million puts. At the 1.1 µs that each took here, that is **about 10 s**, and 6.5 on
average. It was not run. The chores that gave 0.2.0's pause of 290 ms were not run either.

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

On a real cluster the public trace hit 23.8% of its blocks, and 23.7% under 0.2.0, in one run of each side by side:
`kvkeep bench replay --trace TRACE --speed 70 --block-size 16000 --nodes 4 --disk-size 40MiB --on-time-rate 1KB --timeout 10s`.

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

Grants were not made parallel. Where one goes depends on those before it, so only taking the range and sealing it could move: about a
tenth of the thread, for one more barrier.

## Snapshots and a cold start

| Change | Effect |
|---|---|
| A row leaves out what it shares with the row before | 80 bytes a record became 33 to 51. Key and object id are 32 |
| Sections of 64 pages are encoded and decoded as tasks, straight into pages. The policy loads each disk as a task | 7 s became 2.3, with three masters loading at once |
| A start checks the snapshot and reads the log's segments on several threads | Not timed apart |
| A snapshot follows four ninths of its size in log, where it was a sixth | A put writes 651 bytes in a chain and 609 alone (`bench policy --puts 4000000`) |

Bytes written and the replay pull against each other: snapshots of 2.8 GB within 700 bytes a put must be 6 million puts apart. A log
that left out what a save shares with the one before would make that 5 million. It was not built.

## The roofline

An evicting put must touch about 25 lines that no cache holds: two places in the index, two records, a set of ghosts, and leaves of three
trees twice over. Waited for one by one they take 6 µs, and overlapped 0.23. Its hashes, seal and 200 bytes of encoding add about 0.3.
So one thread could reach about **0.5 µs, and takes 4.6**. No function has over 7% of that. The large ones wait on stores to cold lines,
and on each disk's state, which lies in five tables.

## What to try next

1. Keep all that a put touches of one disk in one struct, and give each disk's allocator and occupied ranges to one worker **for good**.
   Phases lose by moving that state between cores at each batch, and by waiting at barriers. A worker could stock ranges ahead and take
   releases behind, as the policy's thread does with victims.
2. Drop the index by length from the put's path, by carving many grants from one hole.
3. Find what holds lone puts to 69,000 while the core thread is a third idle. The benchmark's 20 connections share their threads and a
   lock with the lookups, and the machine was full, so it may be the benchmark.
4. Freeze pages for a snapshot a few disks at a time. No turn of the core thread reached 50 ms in this run, and shorter ones are not logged.

## Wrong guesses

- That the policy was nearly the only reason for a lone put's cost. Reading ahead across requests gained as much.
- That lone puts were slow in a first run, at 21,000 a second, because of the master. The benchmark sent them down the same connections
  as more lookups than those could carry, so they queued behind them. Its lookups now go to standbys, as a client's do.
- That the record limit would hold by itself. A starved policy let the records run a tenth past it, so puts now wait at a sixteenth.
- That `perf report --tid --sort sym` shows one thread. It merges a symbol's samples from all threads first, and blamed the core thread
  for the others' wake-ups.
