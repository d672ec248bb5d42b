# Using every link

**Chosen:** stripes over √N nodes, spare copies of what saturated disks serve most, and readers that leave a long queue for a short one.
No part has a setting, or a constant in bytes a second.

## The problem

In the [scale model](../docs/benchmarks.md#capacity) 0.2.0 carried 26 requests a second, with the mean link a third used. A prefix lay on
two nodes in runs of 64 MiB, and an object gained a copy at 256 MiB a second. Both constants fitted one size of link. The links allow
about 68 requests a second.

## What each part gains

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

So stripes give most of the gain. Two more runs at 55, of seeds 1 and 2, were stopped unfinished while their host was short of CPU. A run
takes 140 s, and two at once do not fit in 170 s.

## Declining saves

Nodes refuse writes in order of predicted reuse, but only once the links are full. Now the primary declines the least promising prefixes
of a tenant whose saves have run out of time, as many as keep the nodes' writes at nine tenths. On the public trace at 30 times its speed,
with 4 nodes of 500 Mbit/s and blocks of 250 KB:

| | On-time share | Found bytes on time | Hit rate | Declined, unavailable | Links receiving |
|---|---|---|---|---|---|
| Without | 59% | 52% | 30.5% | 1,669, 1,468 | 93% |
| With | 114% | 95.4% | 32.4% | 9,952, 0 | 75% |

These are single runs, and the one without waited for its host's CPU, so the gap may be overstated. The links stay at 75% and not 90%,
perhaps because their rate is underestimated. That costs saves, and is worth a look.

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

## What is left

- A cluster that goes from idle to near its capacity at once takes several seconds to make the few hundred copies that it needs, and
  loads are late meanwhile. Copying before saturation would mend that, but a link's rate is unknown until it has been full.
- Each copy dials its source afresh. One session between two nodes would save a handshake.
- A read that leaves a queue is counted by both nodes, so objects with copies look somewhat hotter than they are.
- The scale model still needs a search for its limit on three seeds. It was run only with blocks of 2 MB. Each kind of traffic by itself, 48 nodes, and Mooncake with the longer lease and with
  the workers' memory in its pool, have not been measured. `benchmarks/capacity.py` runs them all.
