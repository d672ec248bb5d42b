# What limits capacity past 100 requests a second?

**Chosen:** connections use Reno where the host uses BBR, which is the one gain that repeated. A load falls behind only if its client's recent pace says that it will catch up. No source takes over a third of the window while others have
blocks to send. A head is returned 25 ms before it is due, and a lane wakes once for each chunk. **The target of 110 is still missed.**
[Capacity beside Mooncake](capacity-beside-mooncake.md) has the final runs.

## The roofline

A request finds 43 to 50 MB, by the seed, and a block takes 0.71 of its size on the wire. At 110 a second:

| Links | Their part of the bytes | Used, on average |
|---|---|---|
| 32 workers, receiving | All but the 12% of local hits | 74 to 86% |
| 16 nodes, sending | 43% | 72 to 84% |
| 32 workers, sending | 45%, and the saves | About 60% |

Averages hide the limit. A worker gets a prompt every 0.3 s, and the longest holds its link for 0.7 s, so a few long ones in a row can't all be on time.
A throwaway fluid model of links, turns, caches and referrals gave these figures, on the replay's own traffic. Each is the mean of three seeds, at 110 a second,
with links that carry 95% of their rate.

| In the model | Found bytes on time |
|---|---|
| The old rules | 92.1% |
| Peers' links three times as fast | 93.0% |
| Nodes' links three times as fast | 95.4% |
| Sources nine times as fast, almost no latency, and strict priority on every link | 95.7% |
| The same, with caches that keep what is often read locally | 96.9% |
| Only the workers' inbound links three times as fast | 97.3% |

The share of LRU's hits is then 2 points lower still. The LRU saves in no time, but here 1.8 to 2.0% of its hits are blocks whose earlier turn has not
yet offered them, and 0.5 to 1.1% are being saved. Under 1% comes back as hits that the LRU lacks. So passing needs 97% of found bytes, which **no rule that was tried reaches at 110 even with
perfect sources.** That is no proof for every rule. With real processes CPU is close as well: at 102 a second a replay takes 23 of 32 Zen 3 threads.

## Which bytes were lost

A trace of every read, at full size and 110 a second, had 69% of found bytes on time, with nodes' links 67% used and workers' 61%.

- Most losses were heads that were cut while their next block was queued or moving.
- The sign of overload, that a twentieth of recent bytes came late, was often on. It made every load cut at its first delay.
- In a surge, loads still fell behind and lost their heads: 8.3% of found bytes came late, against 3.4% now. That sign came on only after such losses, and ten good loads ended it.
- A cut left 10 ms to return. On a busy machine the client counted 88.0% on time, and the replay 85.5%.
- Four neighbouring blocks lie on one node, and a whole prompt may lie on one peer. One busy source could so fill a window.

## What each change gains

All are single runs of 20 to 25 s on seed 1, on a virtual machine of 32 cores. Differences of under two points are noise. The small setup has 5 nodes and
8 workers at 32 a second, three runs side by side. "Stolen" is how long the cores waited for their host.

| Change, by itself | Setup | Without | With |
|---|---|---|---|
| 25 ms to return | Small | 85.5% | 87.6% |
| Catching up by the pace | Small | 87.6% | 87.9% |
| Those two together | A surge from 16 to 64 a second on 4 nodes: on-time GB/s in it | 0.92 | **1.29** |
| | Seconds until on time again | 2 | 0 |
| A third of the window for each source | Full size at 102, with 50 and 60 s stolen | 88.9% | **94.0%** |
| | Small, as a strict limit of three reads | 87.9% | 87.5% |
| One wake for each chunk, by `SO_RCVLOWAT` | Cores at full size | 24.0 | 23.2 |
| | Cores in the small setup | 7.0 | 6.4 |

The small runs and the surge were of a prototype, in which a head of any length could fall behind. The kept rule never risks a head of half its load, nor waits for a quiet node.
In the model a limit of three fifths cost nothing. Four nodes deliver 0.86 to 0.95 GB/s on time at 21 a second, which is just past their capacity.

**Two of these gains did not repeat.** At 92 a second on three new seeds, all four changes together gained only 1.1, 0.1 and 0.2 points. On a new seed the surge gave
0.43 GB/s against the old build's 0.47, and neither was on time again within the 10 s that were left. That was a machine's first run, with three replays side by side, and the
p99 delay before a load's start was 138 and 69 ms. The client can't see that delay, so it may explain the result, but that was not shown. Run one at a time on three more seeds,
[surges met both targets](capacity-beside-mooncake.md#a-surge), with 1.28 to 1.46 GB/s. The old build was not run beside those.

At 5 a second, side by side on a busy machine, the median load took 103, 124 and 119 ms against the old build's 87, 125 and 116.

## Congestion control

A worker's link takes short transfers from about eight senders at a time, and its queue holds 1 MiB.

| Found bytes on time, and segments resent | BBR | Reno |
|---|---|---|
| Full size at 102, seed 1 | 94.0%, 4.7% | 96.0%, 0.8% |
| At 92, three new seeds in turn | 96.0, 98.0 and 97.8%, 5.1% | 98.0, 98.9 and 98.5%, 0.9% |
| 8 nodes and 2 workers at 10 Gbit/s, one run side by side | 83.2%, 0.3% | 89.1%, 0.4% |

Reno won every one of these pairs, and made no difference to the surge. CUBIC gave 96.1% at 102, and 78.7% with 44 s stolen, but on this host only root may choose it.
[One earlier run](hand-offs-and-pacing.md) at 10 Gbit/s had a longer p99 under Reno. A far link that loses packets was not measured, and should name BBR in its route.

## What was not kept

| Option | Result |
|---|---|
| Never cut, and let nodes serve reads up to 1.5 s late | 66.7% against 74.7%, at half size and 110 |
| With that, queued reads leave the window | 61.5%. The nodes' queues grow to a second |
| A read stays in a queue if it will be on time there (bc51f49b) | 94.0% against 95.8% at full size, though with more stolen. Nodes' links fall from 72 to 67% |
| Receive buffers of 48 or 96 KiB | No resends at all, but 85.7 and 85.4% against 87.9% |
| A fixed window of six reads; at least six turns at a node; one queue for all paces | 85.4, 88.0 and 87.7% against 87.9% |
| Nodes name an unconfirmed holder for only 400 ms | 88.9% against 87.9%. Vain asks fall from 41 to 6 for each 100 blocks, but nodes' links rise from 70 to 77% |
| Blocks from peers are evicted first, and room is claimed late | 86.2% against 87.9%. With three fifths protected, 83.9% against 74.7% at half size and 110 with the old cuts. It trades local hits for peers', so it helps only where nodes are the limit |
| Blocks from peers are cached only if often read here | In the model local hits rise from 12 to 14%, and under a point is gained |
| Order reads by their load's end, not each block's | In the model 2 to 10 points worse |
| Stripes over all 16 nodes | In the model 1.5 points better, but one node's loss would cut most prefixes |

## Blocks of 2 to 40 MB

Four nodes at 19 a second, with three tenants, on two seeds side by side, at bc51f49b. With blocks of 2 MB, 92.3 and 95.3% were on time, which is 0.73 and 0.80 GB/s.
With 2, 8 and 40 MB it was 93.0 and 91.2%, and 0.63 and 0.66 GB/s. That is 86 and 83% of the bytes, but neither capacity was bracketed. A least window of one or two
reads in place of four changed nothing.

## Wrong guesses

- **That reads which change their source waste the link.** They are under 1% of its bytes. Blocks under way at a cut are 1 to 4%.
- **That lost packets hold loads up in the small setup.** Without any it was no better.
- **That a load should be ordered by the time that scores it.** Every load then runs at the edge of its deadline, and one delay loses all of it.

## What is left

- Why a surge fares worse beside other replays.
- One tenant on a full link was not measured again, and a tenant at its quota still gets no spares.

## The trials

The fluid model is at 03e140d3. The traces and the switches for the rules above are at 41065800 and 438f9446, and the switch for Reno at 809bdb21.
