# Room for puts: plan, then queue

## The problem

A put that found no room was told `Later`, and the primary had to recognise it when it asked again. Six devices remembered who waited: claims on disks,
clearings, crowds, a line of large puts, the largest waiting put, and reserves that awaited the policy. Each step evicted as it went, and `foresee` repeated half of `place`
to guess whether the later steps would succeed. Placement, eviction and reservations imported each other.

| How we knew | Cause |
|---|---|
| [B406](bugs/b406-declined-put-has-evicted.md): a declined put had evicted its size | The guess did not cover windows |
| [B376](bugs/b376-large-puts-time-out-at-a-quota.md): large puts timed out at a quota | The next put learned of its turn only after its client's backoff |
| At 2.5 times their best rate, puts on small full disks fell to 0.08 of it | Every chain was granted in part. Half-saved chains can't be evicted, and the search for victims passed over them without end |
| [B375](bugs/b375-live-evicted-beside-dead.md): live objects were evicted beside purged ones | Eviction did not know of sweeps |
| Lenders that came and went under a quota pushed out every block that could be read | The policy ranks a hidden copy like any other |
| [B150](bugs/b150-put-with-copies-evicts-thrice.md): a put with three copies evicted thrice its size | A window took whole objects |

## The rules

1. **Plan first.** Victims are only marked until every copy has a disk and the quota has room. If any step fails they are taken back, and nothing has reached the log. A copy that needs
   holes joined may still fail, so nothing is evicted for the others until it has its room.
2. **One queue.** Each waiting key has a ticket. A plan holds its room, and so does the largest put in each line that has none yet. Repairs and drains have tickets that sort after all puts.
3. **The reserve stays at the primary** for up to 50 ms, and is tried again whenever room comes free. No younger put passes it in its line. A chain that has had to wait begins only when the
   allowance, 5% of the pool or quota, has room for all of it or is half free. It is granted from its head.
4. **What can't be read goes first.** A disk evicts nothing until it has been swept since the last purge and the last second. At a quota or the record limit, departed disks' records go next.
5. **Patience is half of a put's time.** After that it stops waiting for an absent disk's room or for a sweep, and goes to the back unless it holds something.

## Options

All but the chosen ones were weighed by reading, and not built.

| Option | Why not |
|---|---|
| A planner that changes nothing and returns a list of victims | One copy's victims free room for the next copy and for the quota, and the policy gives each victim only once. Marking them and taking them back reuses the sums that eviction keeps anyway |
| Keep a reserve at the primary until it is served, with no entry by key | A client of a crowded cluster takes a slow answer for an overload, and a standby's silence for a dead relay. A call can't ask for a block that starts over while its reserve is out. Repairs ask by key anyway |
| Let an absent put hold up its line | A client sends its newest call first, so under overload the oldest put may never come back. It only keeps its own bytes free |
| A gate on the count of reserved keys | It needs a threshold for each cluster. An experiment with one set by hand kept 0.68 of the best rate |
| A striped block waits for its own node | One slow disk would hold up the pool's line. The block goes to another disk, which widens that stripe |
| Scan a disk for dead records on the primary's own thread | With times to live each disk is due each second. At 10 ns a record, 60 million records would take 0.6 s of every second |
| Evict a window's objects whole (B150) | It costs a put's size for each copy. Now such an object is a copy short until the put has paid for its repair |

Quotas and the record limit span all disks, and some disk of a large cluster is always a second behind. So they wait for a purge's whole sweep, but for expired objects only after a gap of over two seconds.

## Room on too few hosts (B404)

This one can't be prevented. A put with two copies needs room on two hosts. If one host has all of the free room, the second copy has three choices: evict, be refused, or have another object
moved to that host. Refusing means that a full cache stores no such object once one empty host has joined it ([B73](bugs/b73-large-puts-declined-beside-a-larger-host.md)). Moving helps only while some
object has no copy on the roomy host, and ends there: if every object has two copies and one host is larger than the others together, no placement can use its room. Until then a move would save an object,
at the price of a copy across the network in each put's path. The default evicts the second copy's size, which is what a cache without the new host would do for both copies.

A model's review (not by the author) upholds this only in part. The count is right once every object has a copy on the roomy host. But in B404's own scene that host is empty, and moving
objects to it in the background would prevent the evictions at no cost in a put's path. So there it is a rebalancer that is missing, and the loss is not forced. That [has since been built](bugs/b404-second-copy-evicts-beside-an-empty-host.md).

## Large puts keep their turns

Large puts at a quota go one or two at a time. At first one that was between two reserves lost its turn to younger ones. Now it keeps it until it lapses, which leaves the line idle while its client backs off.
So the time that a reserve was held now counts toward that backoff. B376's script ran three times on a loaded machine, with the versions side by side:

| | Blocks saved in 12 s | `UNAVAILABLE` |
|---|---|---|
| Only present puts in order | 992, 708, 668 | 0, 0, 0 |
| All in order | 876, 697, 617 | 0, 7, 43 |
| **All in order, and the shorter backoff** | 1,200, 884, 852 | 0, 0, 0 |

The backoff was not measured alone. The line's rate is bound by the time of one write and two commits. With files on a busy disk, the first two versions both saved under 600 blocks, and timed out on over 40.

## What failed

- **Holding grants at the primary until a chain was whole.** The simulator refused it at once: a disk's grants left out of order. One could also have left after its disk was fenced. A reserve now leaves with
  its first grant, and the chain is judged before that.
- **A wait for the policy that kept no place in line.** Whenever the policy was away, every parked reserve was tried in turn and parked again. At a quota of 5,000 objects that filled the core thread,
  and overload left 0.07 of the best rate. With the place kept, and the client's changes below, it was 0.76. Both are single runs on a loaded machine.
- **The oldest waiter as the one that keeps its room.** A small put that had given up held that place, and smaller puts starved a middling one.
- **A smaller `room/`.** The aim was 800 lines fewer. The six devices are gone, and so is the circle of imports, but the core without its tests grew by about 820 lines. About 250 of them are the
  order of dead and departed records, which is new.

## The client

A save that has begun asks ahead of newer calls, starts its backoff afresh with each part that it gets, and gathers no commits for blocks that wait for room. At a full quota with 32 workers and blocks of a 27th of it,
the queue alone saved 547 blocks in 12 s and left 61 `UNAVAILABLE`. With these it saved 976, 1,124 and 1,132, and left none. They were not measured apart, and nor was the gate.

## Hit rates

`bench policy --disks 16 --evict-ahead` does not run this code, and gave the same 22.67% on the public trace at 9,139 blocks. A replay does:

```sh
kvkeep bench replay --nodes 6 --clients 8 --disk-size 64MiB --traffic mixed --sessions 400 --block-size 64KB --max-blocks 64 \
  --prefill 1000 --warmup 2s --duration 12s --rate 200 --fault kill-primary --no-control --dir /dev/shm --seed N
```

| Seed | 6b3d1a5 | Now |
|---|---|---|
| 1 | 76.79% | 76.92% |
| 2 | 74.09% | 74.19% |
| 3 | 73.84% | 73.87% |

## Puts a second

Three masters and twelve disks in memory, on an otherwise idle machine of 32 cores, with chains of 32 blocks from `bench fleet load`. The two versions ran in turn, three times each. "Now" has the other changes since 6b3d1a5 too.

| | 6b3d1a5 | Now |
|---|---|---|
| Full disks of 17,000 objects, closed loop, thousand keys a second | 42.7, 31.2, 18.9 | 34.6, 45.1, 43.9 |
| The same, offered 2.5 times that | 2.9, 3.5, 5.1 | 39.8, 62.4, 59.6 |
| A quota of 5,000 objects, closed loop | 19.1, 16.3, 21.9 | 16.8, 23.2, 23.3 |
| The same, offered 4 times that | 7.1, 6.3, 6.4 | 18.4, 20.6, 20.4 |
| Microseconds of the core thread for an evicting put, at 1.5 million records | 5.15, 3.44, 3.65 | 4.53, 5.62, 3.43 |

The last row is too noisy to decide anything: its median is a quarter higher, and the ranges overlap. One search for victims stops passing over growing chains after 16,384 blocks. Nothing bounds the sum of a turn's searches, since with the gate they no longer fill the core thread.
