# How do slow workers, slow drives and saves stay out of each other's way?

**Chosen:** peers queue by the pace that they have shown, and take a turn on their drive and on the link at once. Below that, a short device
queue puts reads first. The threads stay, and tmpfs takes the drive's path. Figures (`git show 6b3d1a5:docs/figures.md`) has the latest results.

## The problem

At 7bf2ef4 a node had [one window](node-scheduler.md) for its link, its drives and its workers' links, so the slowest of them held it.
Tests and headlines ran on tmpfs, which skipped the disk threads, and saw none of this.

`benchmarks/drives.sh` reproduces each case. Its drives are loop devices over memory, slowed by a control group. That limits reads
and writes apart, so it shows what the node and the file system do, and not how flash mixes the two. All figures are from 32 idle
AMD EPYC cores with TLS over veth and random bodies. "Before" is the commit before 83cf3ea. Each scenario ran once, for 3 to 6 s.

| | Before | After |
|---|---|---|
| Loads on time beside 540 MB/s of saves, on a drive that writes 400: ext4 | 5% | 96% |
| The same on a raw device, and on XFS beside 1,600 MB/s | | 100%, 100% |
| What was saved meanwhile | 396 MB/s | 399 to 401 |
| Loads from three drives, beside one that reads 50 MB/s | 6 to 10%, and nothing named | 100% on all three file systems, and it is named |
| Healthy workers beside 16 that share 400 Mbit/s | 51% | 100% |
| Beside 1,000, all on 8 cores | 1% | 31%, and [later 100%](#a-thousand-slow-workers) |
| 4,000 sessions ask for the same 32 blocks | Sessions stalled for 10 s | No silence |
| 6,000 sessions, 8 drives | 0.5 GB/s, and 53% of calls met 0.9 s of silence | 5.4 GB/s, and none |

## Telling a slow worker from a full node

Both are a socket that takes no more. This took most of the work, in the model link of `core/node/tests/node/schedule.rs`.

| Rule | Result |
|---|---|
| Admit while the link moves less than its best rate | Not built. Socket buffers and token buckets inflate the best rate, and then the node admits everyone for good |
| Slow peers get their own queue, which grows while each runs near its own best rate | A peer's best was measured in a crowd, so the crowd grew: 0% of prefixes whole at ten times capacity |
| Compare each peer with itself in the least company | Still grew, to 120 peers at once. 8 to 17% whole |
| Compare with the best of any slow peer. A peer changes queue as soon as it is late | Its call was cut short at the back of the other queue. 8 to 69% whole |
| That, changing queue between calls unless the node has shown room | Chosen. 98% usable, and 78 to 92% whole |
| Any quick transfer shows room | Among 6,000 sessions one always is. The node's memory reached 1.3 GB, against 0.4 with only fast peers asked |

Adding or taking one turn for each transfer overshot, since the lesson comes a round late. So did the device's depth, where a read
waited 21 ms for a target of 10. Both now step from the number that was in use when the transfer began.

## The fourth queue

At first a fast peer that was late once queued with newcomers, and after twice with the slow. In the model, peers that stall for
0.9 s as 1,000 slow ones arrive were then still late 1.5 s after that. They now have a queue of their own, and a second in which to recover.

## A thousand slow workers

That was not why the real run had 31%. On ten quiet cores it had 2%, and there were four causes. The steps are one run each.

| Cause | How it was found | On time after it |
|---|---|---|
| Healthy peers that were all late for a second went to the slow queue. With no fast peer left to show room, that keeps three turns, and nobody gets out. Now only lateness beside a quick peer counts | Reasoned, and reproduced in the model | 12%, with the slow clients on other cores |
| The benchmark. A third of its CPU went on clearing huge pages for the slow clients, and healthy calls outlasted their own deadlines by seconds. The slow ones now have their own process and cores | A profile of all cores | Not measured alone on quiet cores |
| A read that its client gave up counted as whole once its chunks had been claimed. Just after its start, that made a slow peer fast | Reading the code | 93%, with the row above |
| Peers that had lost their turn did not count toward the crowd that gets little read-ahead. The node took 650 MB in the first seconds, and the healthy reads waited for fresh pages | A trace of every transfer showed no wait for a turn, but slow I/Os | 100%, in 114 MB |

## The link's queue

With a scheduler for each drive, a full link carried at least three peers for each of them. In the model, at ten times the link's rate:

| Share of the link in whole prefixes | A scheduler for each drive | Turns on the link too |
|---|---|---|
| 8 drives, blocks of 2 MB | 66% | 84% |
| 8 drives, blocks of 8 MB | 0% | 94% |
| 24 drives, blocks of 2 MB | 0% | 73% |

The left column is the new code with the link's limit switched off.

| Design | Verdict |
|---|---|
| A turn on the drive, and then a queue for the link | Not built. A transfer would hold its drive while it waits |
| One queue for the link, from which a slow drive's flows move to its own | Not built. A stall would walk every flow, and hold the link's turns until it had |
| The link's queue is the drives' lines, merged by rank. A drive that is behind needs no turn on it | Chosen. A stall changes one flag |

A late transfer lowers the link's limit only if its drive was never behind meanwhile, and a quick one always may raise it. So where the
blame is unclear the link's limit stays out of the way, and a node with one drive behaves as before.

The model had each call on one drive, and real prefixes are striped over a node's drives. With real processes, 64 clients offered four times a
link of 1.6 Gbit/s, in prefixes of four 8 MB blocks. Runs of 15 s:

| Usable share of the link | 8 drives | One drive |
|---|---|---|
| A scheduler for each drive | 54% | 98% |
| Turns on the link too | 55% | 96% |
| A peer's pace, and the verdict on its call, pass from drive to drive | 67% | 96% |
| A drive expects transfers to take at least as long as the link's have | 92%, 94% | |

The link's queue alone gained nothing, because each drive admitted or refused its blocks by itself, and tails crossed the link without their heads.
The last step mends the first seconds. A drive that had ended no transfer yet expected them to take no time, took each turn away after 100 ms, and so let
more in. The model does not show that one.

## Saves that are all alike

Offered four times what it could write, a drive was only two thirds to four fifths used. Its counters showed why: 400 MB/s for five seconds,
and then nothing for nearly two. The primary declines saves whose standing is worse than a cutoff, and saves of one class all had the same standing, so
it granted all or none. A chain's key now places it among its equals. Over 20 s that took the drive from 79% to 89%. It still dips for
under a second at a time, since the cutoff hears of a queue only through heartbeats that are averaged over a second.

## The roofline

[A node's CPU](node-cpu.md) has the later and fuller account.

In a profile of a node sending from a disk, AES was 15% of its CPU, the checksum 5%, and the socket's copy and its page clearing 7%:
0.26 s of 0.96 s a GB, on a busy Zen 5. Most of the rest is the kernel's: waking the receiver, which on a virtual machine
leaves the guest, and carrying each packet across veth and into the receiver's socket, which is charged to the sender. So the target of 0.4 s can't be
judged without a real network card. The disk threads, checksum included, are a sixth.

Gets of 8 MiB from one virtio disk, 8 clients, three runs of 2 s. The variants are at fd5b9f3,
behind `TRIAL`, and `benchmarks/trials.sh` there runs them.

| | GB/s | Servers' CPU s/GB |
|---|---|---|
| Before | 2.99, 3.09, 2.99 | 1.61, 1.55, 1.55 |
| Threads, I/Os of 256 KiB | 2.78, 2.79, 3.00 | 1.60, 1.68, 1.48 |
| **Threads, I/Os of 1 MiB** | 3.36, 3.25, 3.36 | 1.42, 1.54, 1.34 |
| A ring on each lane thread, I/Os of 1 MiB | 3.01, 3.03, 3.22 | 1.38, 1.41, 1.26 |
| tmpfs before: on the lane's thread, huge pages | 6.9, 7.6, 7.5 | 1.49, 1.47, 1.50 |
| tmpfs by threads, small pages | 6.6, 6.5, 7.4 | 2.02, 1.95, 1.96 |
| tmpfs on the lane's thread, small pages | 6.6, 4.6, 6.9 | 1.69, 1.78, 1.60 |

The ring reads only, and has no device queue. It saves 3 to 8% of the CPU and moves no more. On 8 memory-backed devices it gave
5.55 GB/s against 5.43, for 15% less CPU. That is too little for a second path, since containers often forbid it. Reading tmpfs on
the lane's thread moves no more either, and saves 9 to 18% of the CPU. It went all the same, as it had hidden every fault above.
Huge pages came back, since they are a step of formatting and no path. The two together were not measured again.

`bench io` on that disk, as medians of three, with each run's share of its own raw rate:

| | Gets, 2 MB | Gets, 40 MB | Puts, 2 MB | Puts, 40 MB |
|---|---|---|---|---|
| Before | 2.8 GB/s, 59% | 3.0, 65% | 2.7, 62% | 3.0, 68% |
| After | 3.7, 68% | 3.6, 65% | 3.7, 72% | 4.1, 82% |

## The index

A buffered write takes ext4's lock on the file for itself, so it waits for the body writes, and reads wait behind it. With all else
new, buffered index writes left 57% of loads on time, and direct ones 96%. The last 4% was blamed on direct writes across two
of the file's extents, which might take the same lock. But in thousands of samples on Linux 7.3, no thread was ever waiting for it. The share follows how
busy the machine's other cores are, on a raw device too: the loop device's kernel threads run there.

## Stalls and failed drives

A stall of 0.7 s used to hide a disk and refuse its transfers, which made a short pause an outage. With a queue for each drive, a
waiting transfer holds up no other drive's, so it may wait 3 s. The price is that a prefix with a block there waits that long too, where it
used to return its head.

One failed read can't tell a bad copy from a bad drive, so it starts a trial read of the superblocks. A drive that fails that, or
hangs, has its lease left to run out. Hiding, repair and the return are then those of a stopped node, and nothing is dropped.

## What is left

- 12 GB/s to 6,000 sessions needs about 22 cores here, for the node, the readers and the loop devices together. Run `benchmarks/drives.sh wide`
  on an idle machine, or better with the readers on another.
- The figures for XFS and a raw device have one or two runs, not three, and the machine was never idle. Repeat them on one that is. If gets still miss 90% of the raw
  device, warm the clients up first: a run of 3 s includes their connections and their first touch of 640 MB.
- Under four times the saves, a drive is under 80% used in the first seconds. The cutoff in `grants/admission.rs` falls for as long as the first backlog
  lasts. It could start from the share that the drives took.
- Beside 1,000 slow workers, the slow ones together use only a quarter of their own link. Hundreds run at once, and few finish.
- A new worker that arrives together with hundreds of slow ones queues with them, until one of its transfers has run.
- A write may have 16 I/Os waiting for its drive. Past that its lane waits too, so a block of over 16 MiB on a slow drive holds up the same worker's
  other saves to that node, though not its loads. Credit for a few chunks at a time would end that.
- The simulator's nodes have one drive each, so only the model in `core/node/tests/node/schedule.rs` has several behind one link.
