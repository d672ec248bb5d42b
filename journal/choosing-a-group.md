# How does a client choose among groups?

**Chosen:** it sends the groups a sample of the prompt, loads from the one that holds most, and draws the group for new prompts with a bias against
busy ones. [Groups](../docs/groups.md) describes the result. The rule is in `core/client/choice.rs`.
[Asking fewer groups](asking-fewer-groups.md) has since replaced whom a choice asks, and how long it waits.

## The problem

One primary saves 57,000 evicting puts a second with two copies, and the target is 80,000 with three times of slack. So a cache is several whole
clusters, and something must say where a prompt lives. An earlier study (model-run) tried fixed rules on eight groups. Hashing each key kept 61% of the public trace's
hits, and going by the first block kept 41%. Following the longest match, with a 2% chance to move a chain, kept 98 to 100%. It left three faults. The busiest
group had 1.7 times the mean's writes. A new group had 4% of the saves after 2,000 requests. And every choice waited 100 ms for a frozen group.

## The rule

A master now also tells its capacity, and the bytes that it has saved lately. These are hit rates in percent from `bench policy`, one seed, on 16 groups, with the busiest group's
writes over the mean in brackets. Generated traffic comes at one request a second, so the masters' 20 s of memory holds few saves, which is the hard case.

| Rule | Chat | Retrieval | Agent | Long agent | Trace |
|---|---|---|---|---|---|
| One group | 60.5 | 37.7 | 83.0 | 56.7 | 30.6 |
| The study's | 60.1 (1.28) | 37.0 (1.29) | 80.2 (2.10) | 49.3 (2.13) | 29.7 (1.71) |
| More moves to an idler group, by the cube of its shortfall (b841b92b) | 60.0 (1.19) | 36.7 (1.21) | 79.8 (1.21) | 48.6 (1.60) | 29.5 (1.65) |
| The draw is biased, and moves go by the 8th power (45eb59b1) | 60.2 (1.15) | 37.2 (1.15) | 81.0 (1.19) | 49.4 (1.28) | 29.8 (1.40) |
| The same with half of the bias | 60.1 (1.18) | 37.0 (1.19) | 81.0 (1.25) | 49.6 (1.42) | 29.5 (1.47) |
| The same with the 30th power | 60.2 (1.17) | 37.2 (1.16) | 81.5 (1.41) | 49.6 (1.30) | 29.8 (1.45) |

The first guess was that moves should do the balancing. They do, but each stores a chain twice, and that rule lost hits on every traffic. Most prompts begin with a tie, since every group
has their system prompt, and steering a tie is free. On eight groups the bias alone took agents from 81.5 (1.54) to 82.1 (1.17). Moves are still needed to give a new group its first system prompts.

With the bias, fewer moves are needed. On longer runs with 16 groups, where one group has 78.8 and 15.07:

| Least spread, power | Agent | Trace, 16 times over |
|---|---|---|
| 2%, 8 | 76.2 | 14.6 |
| 0.5%, 8 | 76.3 | 14.72 |
| 2%, 16 | 76.6 | 14.60 |
| **0.5%, 16** | 77.2 | 14.72 |

These are the chosen rule's hits over one group's, in the cases of `benchmarks/group_hits.py`. They come from a build that read the rule's constants from its environment:

| | Chat | Retrieval | Agent | Long agent | Trace, 2% | Trace, 5% |
|---|---|---|---|---|---|---|
| 8 groups | 99.7% (1.08) | 99.6% (1.07) | 98.9% (1.15) | 97.9% (1.09) | 98.7% (1.05) | 99.5% (1.05) |
| 16 groups | 99.6% (1.14) | 99.4% (1.14) | 97.9% (1.19) | 96.3% (1.17) | 97.7% (1.08) | 98.6% (1.08) |

The long agents' cache is too small for their sessions, and one group hits only 58%. In the first table a group holds about a dozen of their prompts, and 16 groups keep 87%.
No rule changed that by more than two points. [What the loss is made of](asking-fewer-groups.md#hits) was measured later.

**A new group** was added to three, at one request a second under a system prompt of 500 blocks (`benchmarks/choosing.py growth`). Its share is 25%. In its first four minutes it took
32, 19, 15 and 27% of the blocks, and 7, 20, 15 and 27% of the saves. No load was short. That is one run of 60 requests a minute.

**Feedback has a hole.** A group whose saves fail has few writes, and so would draw ever more. Masters leave silent and draining disks out of their capacity, but can't see
that a client is cut off from the nodes. So a save that stores nothing keeps that client's new prompts away for 10 s. Leaving the group out altogether was weighed and not built:
in an overload saves fail while loads work, and whole chains would be saved again elsewhere.

## Probes

A lookup of 1,100 blocks takes a master about 190 µs, and every group would pay that. A probe names 52 of them: the last 40, and steps of four from either end. One round is then exact for
a conversation's next turn. Only a group that could be chosen is asked again. Any master answers on the connection's thread, with no poll of the voters, since a wrong hint costs only a miss.
A binary search at the master was weighed and not built. It would miss the gaps that expiry and lost disks leave, which a walk finds in any prompt of up to 64 blocks.

These are three runs of `benchmarks/choosing.py` on an idle virtual machine of 32 cores, on loopback, with three masters in each group:

| | Runs | Target |
|---|---|---|
| What a choice among 8 groups adds to the median load, from Python | 0.97, 1.13 and 1.08 ms | 1 ms |
| The p99 of a choice with one group frozen, where it is 1.5 to 1.6 ms with none | 1.7, 1.6 and 1.6 ms. The longest took 4.3 | 5 ms |
| The busiest master at 19,400 choices a second, with 96 clients, which all ask the primary | 1.03 and 1.00 cores | 0.25 |
| The same with 480 clients, which spread over the masters | 0.48 and 0.48 cores | 0.25 |

The host took CPU from the third run, which offered only 11,000 and 14,600 a second and used 0.85 and 0.45 cores.

Since then the client digests only the keys that it sends (a1244124). That cut a submission from 429 to 110 µs in a debug build on a busy machine. The median was not measured again.

**What stands in the way of the masters' target** is the message, and not its keys. A probe costs 50 to 65 µs. In a debug build's profile no function of the catalog has over 5%. Each probe takes a `recvfrom`, a `sendto`,
and 0.8 each of `epoll_wait` and `futex`, and the kernel alone takes 16 µs, where a quarter of one core allows 12.5. So the target needs fewer messages. A machine's workers could share
connections, or a client could ask only the group in which it last saw the conversation. Neither was tried.

## Late groups

Lateness is counted from another group's answer, so a paused or distant client blames no one. It is remembered, so a client pays once.

- A fixed short wait would meet the p99, but a busy group that is left out costs a whole conversation. So the wait follows what could be gained: 3 ms if some group has nearly all of the prompt,
  and up to 50 ms if half is missing.
- The first version left a group out when one master froze, though a load there would have gone to a standby in 20 ms. A probe now does the same (357ba21a).
- It also did not wait for a group that had caught up, so each client lost one more conversation. Such a group now gets 3 ms.

## One client, several groups

A call sees a view of the process and exactly one group, so no load or save can span two. Only a remove and a choice have all of them. Three things that looked shared were not:

- A primary answers that it does not know another group's disk, and the client would then stop trying a node that is only unreachable. Each hears only of its own.
- Groups count their generations separately, so the local cache compares a late chunk with every purge since its lookup.
- A node refuses a handshake that names another cluster. So a client of several groups names none to nodes, and relies on the disk that each request names.

The simulator runs each group as a world with its own faults and oracle, and moves each client's one machine among them. The recorder's `groups.py` treats the group as part of a key's name, so its
checker needed only two more statuses. Its third run found [B2420](bugs/b2420-save-behind-a-removed-block-evicts.md).
