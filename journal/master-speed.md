# Making the primary fast

This is version 0.1.0. [What the tuning earned](master-tuning.md) says which of it is left.

## The problem

The first `bench fleet` collapsed: offered 80,000 puts and 300,000 gets a second, the primary completed no put at all. Its one
state-owning thread spent about 8 µs on a put and over 1 µs on a looked-up key, where the targets allow 2 and 0.17.

## What the time was

Not computing. A small C loop on the same virtual machine (AMD EPYC, shared host) gave the cost of a random read:

| Working set | Each read waits for the last | Independent reads |
|---|---|---|
| 512 KB | 6 ns | 1.4 ns |
| 4 MB | 98 ns | 1.9 ns |
| 512 MB, huge pages | 238 ns | 9 ns |
| 2 GB, small pages, busy machine | 555 ns | 39 ns |

So the 1 MB second-level cache is the only one there is. Not only the records miss it: so does all that is kept for each
of 400 namespaces, each of 6,000 connections, and the allocator's own free lists. In `perf annotate`, the time of nearly
every hot function sat on a load. The work was to make misses fewer, or make them overlap.

## What was done

| Step | Commit | Why |
|---|---|---|
| mimalloc | before `bd33a66` | A quarter of the thread's time was in glibc's allocator. mimalloc also asks for huge pages |
| Requests and replies cross threads as bytes | `bd33a66` | The first design decoded and encoded on other threads, to spare the core. Freeing their allocations across cores cost it more than the encoding |
| Read ahead a step at a time for 64 keys; holes in a flat ordered set | `7d6b80e` | Overlapped misses. Three B-trees for each disk cost a miss at every level |
| Replies built straight into a frame | `ec3e687` | An allocation and an atomic count for each hit |
| Liveness kept beside a page | `1e93735` | By arithmetic: evictions touch all 120,000 pages within two seconds, so a snapshot would have copied every one |
| An ordered index; runs of puts and bursts of evictions for each disk; a lane for lookups | `4aad5b3` | At 75% full, a third of unordered probes ran into a third cache line. A disk's state is cold at each visit |
| Lookups found on several threads | `20e942b` | That part changes nothing, so it can be spread without losing determinism |

On an idle 32-core machine, with 4 million records, medians of three:

| Commit | Fill, puts/s | Puts/s beside lookups | Lookups/s |
|---|---|---|---|
| `bd33a66` | 244,000 | 41,000 | 1.2 million |
| `1e93735` | 284,000 | 79,000 | 2.3 million |

The other steps were chosen from profiles on a busy machine, and not timed one by one. That left 86,000 puts and 2.4 million
lookups a second at 60 million records (`e05078d`), and the belief that only fewer records or more groups could do better.

## From one thread to a pipeline

A profile by caller, not by function, showed otherwise. Of 16.6 µs for each put and its share of the lookups, choosing a victim
took 5.2, lookups 2.8, and the free map and occupied ranges about 3. Only checking and recording the put has to be in one order.

One run each at 6 million records, on a machine where others were compiling. Repeats differed by about 15%.

| Step | Commit | Puts/s beside lookups | Lookups/s |
|---|---|---|---|
| Before | `e05078d` | 60,000 | 3.1 million |
| The policy gets notes, on another thread, and stocks victims (`policy-speed.md`). Prefetch instructions. Lookups on one thread | `8f1c951` | 117,000 | 2.9 million |
| New space maps (`space-speed.md`) and sockets (`master-io.md`). Whole huge pages. No copy on write. Lookups in shares | `9c6a33a` | 138,000 | 4.2 million |
| Shares run beside the grants. Seals move to another thread. Prefetches in tight loops | `1d3df5c` | 223,000 | 6.6 million |
| Only puts wait for the policy's thread | `5ad73dc` | 246,000, with every core busy | |
| Commands applied in place, and 256 prefixes in flight where 128 left the primary idle | `5932cf9` | 345,000 and 368,000, but see below | |
| Eviction keeps up with any rate of puts, and 128 in flight again | `e26ec55` | 324,000 and 334,000 | |

With 256 in flight a flush could grant more than it might evict, so the records passed their limit by up to 17% and those rates
were too high. The audit's count of objects showed it.

At 60 million records one run of `5ad73dc` gave 360,000, with eviction keeping up, and runs of the final code 245,000 and
253,000. Lookups fell by 13% between them too, so the host is part of it. How much the later fixes cost was not separated.
`docs/figures.md` at 9595fdd has the end result.

| Choice | Options | Why |
|---|---|---|
| When the policy comes back | At fixed points, so that threads can't change the outcome (`1d3df5c`); whenever it is done | Turns are uneven, and with fixed points the master's thread spent 22% of its time waiting. The simulator instead says "not yet" at two looks in three |
| Lookups | One thread (`8f1c951`); shares while the master waits (`9c6a33a`); shares beside the grants; a lock round the catalog | The third. The catalog does not change during grants, so the borrow checker shows it safe. A lock would put a second order of events outside the simulator, and was not built |
| Frozen views | Copy a page on write (`8f1c951`); write only rows that no view reads | By arithmetic, a snapshot at peak copied 110 MB a second into new memory. The second needs four lines of `unsafe`, and copies only if views never end |
| Link-time optimisation | Thin; whole-program | 345,000 and 368,000 against 402,000 and 375,000, in turn. Too near the noise for a build of three minutes in place of one |
| Applying a batch on one thread while the last is booked on another | Not built | At most a quarter, less what moving the catalog between cores costs, and it splits the one step that every promise rests on |

## Wrong guesses

- That the flat profile meant that nothing was left. It was flat by function. By caller, a third was one job that needs no order.
- That a prefetch never waits. One for a page with no cached translation holds up what follows it. Two in a loop that also did
  hash lookups cost 160 ns a key, and about 40 in a loop of their own.
- That mimalloc kept its huge pages. It returned free memory in small pieces, which split them: 40% of a master was on small pages.
- That the 370 ms stall after the fill was in the log or the network. It was the first touch of the policy's 240 MB table of
  ghosts. This kind of virtual machine gives free pages back to its host, and takes 3 to 4 ms a megabyte to get them again.
- That finding keys on several threads was useless, as it first gained nothing. Waking the threads cost what they saved.
- That a seal is cheap. Two rounds of BLAKE3 took 450 ns, a fifth of a put's budget.
- That sampling reads scales. At a fleet's peak one sample stood for more than a hot object's rate, so every sampled key was
  hot, and checking them took 5 ms each second.
- That a faster allocator would settle allocation. mimalloc reuses a freed block only after the rest of its page, so each
  allocation is itself a miss. jemalloc and glibc, tried once each on a busy machine, were no clear gain. Not allocating was.
- That a client may retry every 10 ms. The benchmark's first clients did, and their retries alone kept the primary
  overloaded. They now back off, as the real client does.
- The audit twice reported a loss that was its own race with a late eviction: between the dump and reading a node's index,
  and between the dump and noting the count of evictions. It now holds releases back, and notes counts as of one position.

## What is left

A put takes the master's thread 2.7 to 4 µs: 55% to apply it and its eviction, 16% to grant it, 9% to propose a victim and
6% to decode its requests. No line is over 2.5%. The next step is fewer records for each prefix (`one-master-group.md`).

## Memory that follows the records

A page belongs to one namespace, and at first came back only when that was forgotten. When 50 of 60 million records moved to
new disks, memory went from 119 bytes a record to 200.

| Option | Outcome |
|---|---|
| Give back pages that empty, and insert into the fullest | Not built. A disk that loses five records in six at random keeps about 85 on every page, and takes too few inserts to steer |
| Move records out of the sparsest page (`catalog/src/compact.rs`) | Chosen: 127 bytes a record. It costs at most one move for each removal, and none while a disk keeps its size |

Slots are private to a master, so a move is not logged. It is a step of its own between entries, because the changes of one
command name slots that must still hold when they are observed. The index, the policy's links and the primary's victims
follow the move. Freed page numbers go to growing disks, which is what bounds the policy's table too.

## Cold start

It was unfinished after 23 s. One thread decoded the snapshot, indexed it and sorted each disk's ranges. Now it only decodes,
and the rest is spread over threads: 7 s for 4.8 GB. That gave 21.4 s, of which 12 were replay and election.

A master applied 1 MiB of log for each event, so that it kept answering its peers. At a cold start nearly the only events are
ticks, 10 ms apart, which holds replay to about 100 MB a second. The driver now ticks at once while there is a backlog. The
next run took 12.1 s, but its folder held 0.7 GB less log, so **it does not show what that change gained**.

A later start with a long log took 21.1 s. Snapshots now come after a sixth of their size in log, not a quarter, which writes
half as much again. And several threads touch the pages' memory before the decoding thread fills them. The two were not timed
apart: starts then took 11.8 and 16.5 s.

Version 0.2.0 takes 14 s. A start reads the snapshot twice on one thread, to verify it and to load it, so sharing the reads among threads
was tried. These are seconds to start one master with 20 million records on tmpfs, as the median and range of six runs in turn.

| Reads | Verifying, and reading the log | Loading |
|---|---|---|
| One thread, 1 MiB at a time (chosen) | 0.58 (0.47 to 0.84) | 2.4 (1.3 to 3.0) |
| 32 MiB at a time, on eight threads (`77c8fd4`) | 0.36 (0.29 to 0.49) | 2.0 (1.5 to 2.7) |
| 1 MiB at a time, on eight threads (`0270151`) | 0.89 (0.73 to 1.62) | 2.9 (1.8 to 3.3) |

The second would take about 2 s off the 14, which still misses, and it complicates the reader that guards against damage. The third
looked as good on a busy machine, and was chosen by mistake. On an idle one it is worse, probably because each read wakes sleeping cores.
The spread within a row is mostly the first touch of memory, which was 57% of one profile.

Replay did not read ahead for the log's reads, as it does for its saves. Doing so halved the replay of a log of lone reads, in one profile of
each. With reads in prefixes it made no measurable difference.

## Pauses

With the slow turns of a run matched against a profile, every turn over 2 ms had one of these causes. `master-io.md` has the
waits outside the master's thread.

| Cause | ms | Outcome |
|---|---|---|
| The first touch of a huge page, in any allocation | 6 to 10 | Snapshots no longer copy pages, and gather their ranks on the policy's thread. Growth still pays it |
| Freezing every page, for a snapshot or a dump | 10 at 30 million records | Now shared among four threads. It grows with the records |
| Drawing each disk's occupancy, for a status | 5 | Stands |
| Checking objects that seemed hot | 5, each second | Fixed |
