# Whom does a choice ask, and how long does it wait?

Model-written. The code is in `core/client`: `choice/memory.rs`, `choice/search.rs` and `masters/probes.rs`.

**Chosen:** a client asks the two likeliest groups first, ends as soon as the answers settle the choice, and otherwise waits about as long as a recompute would take.

## The problem

On [224 jittery machines](where-the-time-goes.md#the-whole-fleet), 1 to 5% of gets missed with no fault, and probes were most of the masters' packets. Every choice asked all eight groups.
It waited for a late one for 3 to 50 ms, and from then on for 3 ms until that group had answered in time.

`stories/conversations.rs` reproduces the misses on the virtual clock. In each quarter of a second, each master and each whole group stalls for up to 200 ms with a chance of a tenth, and a tenth of
the masters do so every time. A round trip takes 1 ms. Each row is 1,200 choices among eight groups, for conversations that grow by 24 blocks a turn.

| Prompts | Lost a turn, before | After | Probes a choice, before | After | Waits in ms (half, 90%, 99%), before | After |
|---|---|---|---|---|---|---|
| 24 blocks, held whole | 47 | 4 | 8.0 | 2.6 | 1, 4, 51 | 1, 1, 125 |
| Under a system prompt of 50 blocks | 52 | 0 | 8.4 | 2.5 | 1, 21, 52 | 1, 4, 127 |
| Under one of 1,000 | 64 | 0 | 8.3 | 2.5 | 1, 4, 12 | 1, 4, 121 |

So the old rule lost 4 to 5%, as the fleet did. The four that are still lost waited 170 ms for 24 blocks. The price is the slowest hundredth, which now waits for its conversation. The fleet was not run again.

## Which groups

| Option | Outcome |
|---|---|
| Batch probes | Not built. Each of 6,000 clients makes three choices a second, so there is nothing to batch |
| Spread them over the standbys | A group with over 128 clients does already. With fewer, the primary answers, so that a choice sees a save that has just ended |
| Remember each conversation's group | Not built. It helps only if a conversation returns to its worker, and the cache matters most when it does not |
| The master says whether the match ends at a leaf | Not built. One answer would then settle a choice, but the catalog that a probe reads knows no children |
| The answer carries the locations | Not built. A probe has 54 of 1,100 keys and waits for no poll of the voters. Two groups would each do a whole lookup, of about 190 µs, to save one round trip |
| Ask one likely group, and all of them now and then | Not built. Until its next audit, a client takes a long system prompt that is new to it for the conversation |
| **Repeat the draw, and ask its first two groups** | Kept |

A conversation's group was drawn by its first key after the shared prefix. So a client needs to learn only where shared prefixes end, which is the second longest match of any choice that asks all.
The second group is a witness: if it has that key too, the shared prefix is longer than the client knew. It is also where the bias against busy groups most often sent the conversation.

A prompt that no group has must still be put to all, since the bias, a move or a change of groups may have taken it anywhere. So the saving depends on the hits.

A move leaves an older copy in the likely group, which could settle the next choice wrongly. It seldom does, since the same first new key draws the same move again, and the client then asks its target.
A story lost one turn that way after a frozen group had come back and changed the draw.

## How long

A choice that is not settled waits 50 ms, and 5 ms for each missing block, up to 300 ms. It asks another master after each 20 ms. A group whose masters have all been silent for 300 ms is not awaited.
So a frozen group now costs each client one wait of up to 340 ms, where it cost 50, but only for a prompt that no other group settles. The 5 ms are a guess at a GPU: a choice is not told the caller's rate.

## Hits

These are `bench policy` in the cases of `benchmarks/group_hits.py`, with 16 groups and 16 clients that each learn alone, on one seed. The trace and eight groups were not run again.

| | Chat | Retrieval | Agent | Long agent |
|---|---|---|---|---|
| Hits over one group's, asking all | 99.6% | 99.4% | 97.9% | 96.3% |
| Asking the likely first | 99.6% | 99.3% | 97.9% | **96.2%** |
| The busiest group's writes over the mean | 1.15 | 1.11 | 1.20 | 1.15 |
| Groups asked, of 16 | 9.5 | 11.1 | 6.7 | 9.1 |

**The long agents' 97% is missed, and the rule of choice is not what stands in the way.** The guess was that moves, or a bias that sends an evicted session to a group without its history, cost the hits.

| Long agents | Hit rate, % | Busiest |
|---|---|---|
| One group | 58.1 | |
| One group with 2% less space | 57.2 | |
| 16 groups | 55.9 | 1.15 |
| With no bias | 56.0 | 1.30 |
| With no extra moves to idle groups | 55.7 | 1.18 |
| With neither | 55.4 | 1.64 |

That cache holds under half of its sessions, so 2% of its space is 1.6% of its hits. Sixteen copies of eight system prompts of about 128 blocks take 1% of the space, and more while the popular ones change.
That explains about a quarter of the loss. The rest is not traced. Each group learns its policy from 3,750 requests, but single caches of that size had 54.7, 55.4, 56.4 and 62.9% on four seeds, which is too wide a spread to tell.

## On real processes

These are `benchmarks/choosing.py` in a release build, on a virtual machine of 32 cores that ran nothing else. Its host took CPU, most of all in the run with four groups. Each group has three masters.
The benchmark now saves each conversation where a choice says. All of its prompts are later turns, which is the best case: traffic with new prompts asks more groups, as the table above shows.

| | Before, in an earlier run | After | Target |
|---|---|---|---|
| What a choice among 8 groups adds to the median load, ms | 0.97, 1.13, 1.08 | 0.67, 0.49 | 1 |
| The same with one group frozen | | 0.52, 0.48 | 1 |
| A choice's p99 then, ms | 1.7, 1.6, 1.6 | 1.09, 0.89 | 5 |
| The busiest master's cores with 480 clients and 8 groups, at 19,400 choices a second | | 0.18 | 0.25 |
| The same with 4 groups | 0.48, 0.48 | **0.40**, at 15,500 a second | 0.25 |

The rows for cores are one run each, and every choice in them found its conversation. By arithmetic, two probes a choice at about 90 µs each put four groups at 0.3 cores even with perfect guesses.
Four groups would need one probe a choice, and so the master's word on leaves, or a cheaper message.

## The width of a prefix in a small group

Four groups of four nodes put a prompt on two nodes, where one group of sixteen puts it on four. A group now takes the width that one cluster of all the nodes would, up to four. Groups of 16 nodes or more are unchanged.
These are the whole scale model at 85 requests a second through a killed primary, for 20 s, on one seed and that same machine.

| | On time, of LRU's hits | Of the bytes found |
|---|---|---|
| One group | 65.8 | 67.1 |
| Four groups, two nodes wide | 44.6 | 45.8 |
| Four groups, four nodes wide | 79.9 | 81.5 |

**The capacity of four groups is still not shown.** The machine's CPUs waited 440 s for their host over these runs, and one group was far under the 90 to 99% that it has had at 100 a second. They show only a direction, once.

## Restarts, dials and handovers

| What [the slice](slice-of-the-fleet.md) lost | Outcome |
|---|---|
| Dials at a failover | A worker that has another master now dials a dead one once, and then waits. By its delays that is 3 dials in the first second, where it was 7. No fleet has measured it |
| Keys that are unavailable while a node restarts | Not changed. A node is away for twice a load's 100 ms, so a longer wait only makes them late. 25 absences of 0.23 s, each cutting 60% of a tenth of the loads, are 2.3% of 15 s. It takes extra copies or a quicker mount |
| Primaries that hand over for stalling | Not changed. Twelve in 17 minutes is one for each group in 11 minutes. If each costs what a promotion did in the slice, that is about 0.01% of the gets |
