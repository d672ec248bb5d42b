# Using every link

**Chosen:** stripes over √N nodes, spare copies of what saturated disks serve most, and readers that leave a long queue for a short one.
No part has a setting, or a constant in bytes a second.

## The problem

In the [scale model](../docs/benchmarks.md#capacity) 0.2.0 carried 26 requests a second, with the mean link a third used. A prefix lay on
two nodes in runs of 64 MiB, and an object gained a copy at 256 MiB a second. Both constants fitted one size of link. The links allow
about 68 requests a second.

## Results

Each figure is one run of `kvkeep bench replay` in the scale model, with the primary killed, on a 32-core EPYC machine that ran
nothing else, under BBR. Mooncake is spared the failover. A percentage is the lower of the two shares that must pass 95%.

| System | Commit | Requests a second | Seed 1 | Seed 2 | Seed 3 | Nodes' mean link |
|---|---|---|---|---|---|---|
| **kvkeep** | 2d0a75b | **71** | 99.7% | 99.1% | 99.4% | 63 to 67% |
| | c6a45e3 | 82 | | 95.3% | | 72% |
| | 2d0a75b | 92 | | 31.5% | | 79% |
| **kvkeep without peers** | af18067 with b8da0f1; for seed 2, edf26e0 with it | **55** | 97.9% | 97.3% | 99.6% | 81 to 83% |
| Mooncake with its hot cache | | 31 | 94.2% | 96.1%* | | 74 to 77% |
| | | 29 | 86.2%* | | 89.8%* | 70% |
| Mooncake with the workers' memory in its pool | | 23.8 | 92.9%* | | | 39% |

\* Two runs shared the machine, with Mooncake's spinning calls at the lowest priority.

On another idle machine of 32 cores, 29c5254 then passed at 82 on all three seeds, with 97.6, 95.6 and 97.2%. So the capacity is at least 82, and Mooncake's
is under 31: 2.6 times, though not on one machine. **The targets of 100 and three times are
missed.** Mooncake's result varies with where its hot blocks happen to lie, and its busiest link is at 84 to 92%.

At 82 the local caches gave 12% of the bytes, peers 38% and nodes 50%. At 92 the nodes sent 60% of the bytes, against 53% at 71, and the run never recovered.
The clients, the servers and the checks of every byte took 25 of the 32 hardware threads. It was also the machine's first run, which has
always been slower, perhaps for its untouched memory. Earlier builds gave 76% at 95 (af18067), and 55% at 90 (edf26e0), or 75% under CUBIC.
In each the nodes' links were 77 to 84% used and the workers' inbound ones under 65%. To carry 100, by these figures, nodes must send under 45% of the bytes.

The other runs last 30 s, on seed 1 for kinds of traffic and on seed 2 otherwise. Most are at **half** or **quarter** size, which divides blocks,
disks, caches, links, `--on-time-rate` and `--compute-rate` alike, so that two to four share the machine. kvkeep's rates below
passed at the first try, so they are lower bounds. Mooncake's are not all bracketed.

| Half size, 2d0a75b | kvkeep | Mooncake with its hot cache | Ratio |
|---|---|---|---|
| Chat | 165: 97.5% | 76: 97.4%, and nothing higher was tried | 2.2, unproven |
| Agents | 60: 98.9% | 21: 97.0%; 22.1: 83.0% | 2.7 |
| Retrieval | 112: 99.9% | 55: 95.9%; 62: 87.1% | 1.8 to 2.0 |
| Public trace, by speed | 34: 99.3% | 15.4: 93.9% | 2.2 |
| Mixed, with affinity | 66: 98.8% | 29.5: 91.1% | 2.2 |

| Case | Result |
|---|---|
| 48 nodes against 16, quarter size, no peers | 48 pass at 149 with 97.9%, which is 90% of 55 for each 16. At that size 16 nodes give 90.7% at 55 |
| p99 load time at 13 and 26, half size | 638 and 671 ms, against 1,040 and 1,224 at 7bf2ef4. The second is 55%, not half: the longest prompt's 90 MB need 720 ms of a worker's link, less its local hits |
| One load of 4 GB from 16 nodes capped at 1 GB/s, with TLS | 5.7 GB/s in the median of four, and 5.5 in the slowest |
| 4 of 32 worker machines killed, frozen or firewalled, at 71, quarter size | 95.6%, 95.0% and 97.8%, against 98.9% with none. The first two pass barely: the others' inbound links take those machines' requests too |
| 3 nodes and 6 workers at 10 Gbit/s, no peers | 85 a second, all on time, with the links half used. Their limit was not sought |
| One block in 16 of 40 MB, full size, no peers | **32.8%** at 23 a second, which used the links 77%. The cause is not known. Such a block holds one link for 230 ms, and local caches served 8% of the bytes in place of 16% |

Each part by itself, at half size:

| Parts | Result | Cost |
|---|---|---|
| Runs of 48 blocks on two nodes, no copies, no peers | 28: 97.6%, with the busiest link at 71% and the mean at 41% | |
| Stripes alone | 46: 97.8%, with the busiest at 85% | A hit rate of 83.5% against 84.0%, at those different rates |
| Copies alone | 46: 85.5% | |
| Both, at full size | 55 | About 850 copies a run. The two masters that outlive the failover use about 0.3 cores |
| Peers too, at full size | 71 or more | The clients take 0.22 cores for each request a second, against 0.135. At 26, 0.10 against 7bf2ef4's 0.07 |
| Declining saves, public trace at 34 | 99.3% of found bytes against 98.8%: no gain in capacity shown | A hit rate of 30.6% against 31.2%. It writes 23% fewer blocks, and the replay sheds 625 in place of 8,062 |

## The options

The options were compared in a throwaway fluid model, on the replay's own traffic: links, queues in order of arrival and an LRU local
cache, with no TCP, CPU or eviction. It sends about a tenth more bytes than the real system, so its links end at 62. Worst of three seeds:

| Stripe | Spare copies | Readers choose | Capacity |
|---|---|---|---|
| 4 nodes | None | | 40 |
| All 16 | None | | 52 |
| 4 | Yes | At random | 46 |
| 4 | Yes | By their own reads under way | 48 |
| 4 | Yes | By queues as they last heard of them | 53 |
| 4 | Yes | By queues in the lookup, a heartbeat old | 54 |
| **4** | **Yes** | **By the present queues** | **56** |
| 2 | Yes | The same | 51 |
| All 16 | Yes | The same | 57 |

So copies are worth little until readers know the queues, and with both, a stripe wider than √N adds almost nothing. Copying objects with
1.5, 4, 6, 9 and 14 recent reads gave 53, 56, 56, 53 and 50. Placement by load made no difference here, where all nodes are alike.

With real processes, one run each:

| Build | Machine | Seed, rate | Found bytes on time | Mean link |
|---|---|---|---|---|
| 0.2.0 with each block on the next of 4 nodes, no copies | Lightly loaded, 30 s | 1, 52 | 98.7% | About 73% |
| All parts, before shedding was made faster | Loaded, 30 s | 1, 58 | 86.7%, and 99% after the first 12 s | 84% |
| All parts (31dc14d) | Idle, 60 s | 3, 55 | 98.4% | 80% |

So stripes give most of the gain.

## Declining saves

Nodes refuse writes in order of predicted reuse, but only once the links are full. Now the primary declines the least promising prefixes
of a tenant whose saves have run out of time, as many as keep the nodes' writes at nine tenths. On the public trace at 30 times its speed,
with 4 nodes of 500 Mbit/s and blocks of 250 KB:

| | On-time share | Found bytes on time | Hit rate | Declined, unavailable | Links receiving |
|---|---|---|---|---|---|
| Without | 59% | 52% | 30.5% | 1,669, 1,468 | 93% |
| With | 114% | 95.4% | 32.4% | 9,952, 0 | 75% |

These are single runs, and the one without waited for its host's CPU, so the gap may be overstated. In the scale model
it was overstated: see the results above.

There the links at first stayed at 45% with three fifths of the saves declined. Writes that waited for their workers' own links made a
node believe that its link was full, at a fraction of its rate. A link's rate is now the most that it has moved, and only a spell of full
periods lowers it. The rest of the gap to 90% is the queue, which counts as load. Half size, one run each:

| Link's rate | A queue counts | Trace: links receiving, share of LRU's, of found | Retrieval: the same |
|---|---|---|---|
| The mean of full periods | Whole | At 38: 45%, 105%, 98.8% | At 120: 55%, 90%, 94.8% |
| **The most moved** | **Whole** | At 42: 70%, 103%, 97.2% | At 125: 73%, 87%, 88.4% |
| The most moved | 0.3 times | At 42: 86%, 107%, 96.3% | At 125: 87%, 82%, 82.4% |

Fuller links save more and make more loads late, so the queue still counts whole. The first row had no peers, and the others did.

## Stripes

A stripe gains a node every 16/√N blocks, and then rotates by the block. First runs of 1, 2 and 4 blocks gave the same capacity, and 8
gave 54. The runs are there for the loss of a node: a prefix that took its full width at once would leave exactly the promised
1 - 1/√N usable on average, and less for the unluckiest node. Choosing the next node takes a walk of about 16 ancestors for each save, and
nothing for a lone put.

Stripes cost no hits. On the conversation trace over 16 disks, `bench policy` gives 15.3% at 2% capacity and 23.3% at 5%, where runs of 64 MiB
gave 14.7% and 22.8%.

## New nodes

The first rule stopped sending overflow to a disk once it was saturated. In the test, three new nodes among twelve still took every put
for two heartbeats, when the others' headroom ran out. The rule that was kept looks ahead and has no state: it asks whether the sum of all
disks' loads would saturate those that have room. It leaves out disks that are half of the cluster, so that one large slow disk still
fills before small ones evict.

## Who knows what is hot

| Option | Verdict |
|---|---|
| The primary counts lookups, as before | Most lookups of a hot prefix end in a local cache, and standbys now answer them |
| Clients report late reads, as before | Late meant under 1 GB/s, so on slow links every node was late and none could take a copy |
| **Nodes count, and the primary asks the saturated ones** | Exact, and free for the primary while no disk is saturated |

Nodes also say when a copy that they fetched has gone unread, so the primary keeps nothing about hot objects, and a failover loses nothing.

## Choosing a copy

Loads in the lookup would need the standbys to hear heartbeats. What a client last heard is seconds old among 400 nodes. So a client takes
an unknown node to be free, and the node corrects it: a read that must wait is told the backlog, before any byte has moved.

## Wrong guesses

- **That a link's backlog shows when it is full.** Two or three readers fill a slow link with everything running and nothing waiting. The
  node then never learnt its rate, and shed nothing.
- **That any object may move once an imbalance lasts.** One scan of 100,000 tiny objects had 6,655 of them copied, each over a new
  connection. An object's reads must now come to 32 KiB.
- **That a test of the policy's memory depended on placement.** It used small numbers as keys, which all share one fingerprint.
- **That copies start slowly because the primary is cautious.** Asking again while copies were under way, and following a rise in load
  sooner, made 25% more copies. At 57 a second, with the links 85% used, it gave 82 and 78% on two seeds, against 80 and 80%.
- **That it was the readers' windows, left wide by the prefill.** Shrinking one in proportion to its lateness gave 92.4% against 90.7%,
  which is within the noise. More likely any queue simply drains slowly at 85%. At 55 the first five seconds have 83 to 100% on time.

## What is left

- Run 92 again, with the later peers and on a machine with more cores. Find why an overload there lowers the peers' share and lasts.
- Blocks of 40 MB. The one run with a mix of them failed, and runs of that size alone, or with peers, were not made.
- Mooncake's limit for chat, and its pool for each kind of traffic.
- Not measured again: prefixes lost with one node, and 48 nodes with peers.
- Each copy dials its source afresh. That is about 14 handshakes a second in the scale model, so it was left.
- A read that leaves a queue is counted by both nodes, so objects with copies look somewhat hotter than they are.
