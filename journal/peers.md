# Who tells a reader which workers hold a block?

**Chosen:** the block's node, whenever clients have lately had to share it. [Peers](../docs/peers.md) describes the result.

## The problem

With [every node's link in use](using-every-link.md) the scale model carries about 55 requests a second. The workers' own links are twice as
many, and sent only saves. But their caches are small: in the scale model a block on probation lasts a third of a second.

## How it was measured

- **A model** of links and caches in steps of 1 ms, on the replay's own traffic, three seeds. It has no TCP, CPU or spare copies.
- **Quarter size:** the scale model with real processes, and every size and speed divided by four. Single runs of 15 to 20 s without a
  failover, on 10 cores of a loaded machine. At 85 requests a second they take 7 of those cores, and past 90 they mostly measure the
  machine. Differences of under three points are noise.

"On time" is the share of found bytes. 
## Nodes or the lookup

| Who names peers | Model, 100 a second | Quarter size, 92 a second | Peers asked in vain, for each block served |
|---|---|---|---|
| **The node, at each read** | 69 to 83% | 92% | 1.5 |
| The primary, in the lookup | 33 to 59% | 8% | 4.0 |

The lookup saves a round trip. But a long prefix is read for up to a second after it, and by then most of the names are stale. The primary
also has to hear of every read and write, and standbys know nothing. In the model its lists got no corrections, and in the real run they did.
That run was past the point of collapse, so it overstates the gap. It is at 59734d6, "Try naming peers in the lookup, in place of the nodes".

## What the caches keep

In the model, at 100 a second. Each row adds to the one above, down to the line in bold.

| | On time, three seeds | Local, peers, nodes: % of blocks |
|---|---|---|
| A peer's read does not count as a use | 31 to 49% | 17, 29, 53 |
| It does | 69 to 83% | 14, 37, 49 |
| What comes from a peer stays on probation, even if it was evicted before | 80 to 87% | 12, 41, 47 |
| **Scarce room goes to the load with the fewest bytes left** | 90 to 93% | 12, 40, 48 |
| Instead in order of arrival | 83 to 88% | The same |
| Protect by frequency of local use | 44 to 52% | 23, 20, 57 |

At quarter size and 88 a second, 97% was on time. Without the rule on probation it was 94%, and without the order of loads 94% too.
Frequency raises local hits, but every machine then holds the same prompts, and the nodes fill. Perfect lists of holders gain at most three
points in the model, and lists of two lose one.

A reader no longer offers what it got from a peer, unless peers were busy. In the model that moves three more blocks in a hundred to peers. At
quarter size it gave 94% against 92%. Protecting two thirds of the cache in place of three quarters gained two to four points in the model and
none at quarter size, so it was dropped.

The order of loads acts only where the cache is short of room for the fetches under way. With large caches a worker's loads still share its link evenly.

## When a node is busy

Peers keep what they are asked for, so it takes over 20 s of referrals before the machines hold different blocks.

| Rule | At quarter size |
|---|---|
| Half of the link's rate, and then a quarter | Nothing is referred until the link has once been full, as its rate is unknown. So a burst meets empty peers, and makes 500 spare copies. Nodes' links 72% used at 85 a second |
| Always | 54% used, and 94 copies |
| Other clients are waiting at this moment | Only a tenth of reads are referred before the links fill |
| They were within a second | As good as always. But at 13 a second the median load takes 156 ms against 134, and the p99 641 against 585 |
| **Within 200 ms** | 97% on time at 92 a second, with nodes' links 62% used. At 13 a second the median is 146 ms and the p99 642, so light loads still pay a little. At 100 a second 56% was on time, with links under 70% and the machine probably short of CPU |

## What serving costs

With TLS on loopback and a loaded machine, a worker served 0.5 to 0.85 GB/s for 0.57 CPU seconds a GB. An idle server takes 0.3% of a core.
Meanwhile its own local loads of 128 MB took 25 to 30 ms, and 27 to 36 without readers. Its time to first token was not measured with an engine.

## Failed workers

A tenth of the machines, at quarter size and 85 a second, before silence was judged as it is now. Firewalled: 97% on time. Frozen: 85 and 89%.
The others then take the frozen machines' requests, which is like 94 a second for their links. One later run with frozen machines collapsed to
36%. It got a quarter less CPU than the others, but that is not shown to be the cause. It needs a run on an idle machine:
`benchmarks/capacity.py measure kvkeep=85, -- --worker-fault=freeze`.

## Wrong guesses

- **That three ticks of silence mean a dead peer.** A peer whose reads only wait speaks at every other tick, and a starved one later. Each false
  verdict passed a peer over and dropped it from a list, which loaded the others, and runs that began at 97% on time sank to 20%. It is now six ticks.
- **That the workers' inbound links would fill first,** as in the model. With cold peers it is the nodes'.
- **That a peer needs its own rate in the engines' costs.** A match can only foresee a node, so that rate would never be used.
- **That erasing a folder once is enough for a purge.** A load that had looked up before it wrote its blocks afterwards. Such calls now keep nothing.
- **That the chaos tool's load would reach peers.** Its objects were too small and its deadlines too short. `--peers` changes both.

## What is left

- Near its limit the cluster can collapse and stay there: queues make the lists stale, and then more comes from the nodes.
- Over half of the referrals end at the node after all. In the model, naming an unconfirmed holder only for 600 ms spares two thirds of the
  vain asks and gains a point. That time depends on the caches' size, so the node would have to learn it.
- At light load a few reads in a hundred give a peer up as slow, probably because the reader's other fetches share its link.
- A worker tells the node that it holds an object even if its cache had no room for it.
- Among thousands of workers most referrals will name a stranger, and cost a handshake. That, and links ten times as fast, were not measured.
