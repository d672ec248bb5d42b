# Who decides what moves when links are full?

**Chosen:** the node, with a window of running bytes that follows how long transfers take. The client keeps one rate for each
node, one rule for leaving a copy, and its caller's deadline.

The one window described here was that of 0.2.0. [Drive queues](drive-queues.md) replaced it.

## The problem

At 9595fdd the client decided. It judged "slow" in [seven ways](slow-nodes.md), and each looked at one client's own waits. From
there a fair share of a busy node looks the same as a sick node. So with 48 clients on four healthy nodes, `load_prefix` gave up
nearly everywhere and delivered under 1% of what they could send. Writers sent at once, waited in socket buffers, timed out and
started over: at 1 to 10 times capacity, 0 to 5% of the rate ended up saved.

Only the node sees all the demand on its link and disks.

## Options

| Option | Verdict |
|---|---|
| Tune the client's rules again | Not built. No rule on one client's waits can tell a queue from a fault |
| Run everything, and let TCP share the link | That was 9595fdd's node. Past capacity every transfer is half done at its deadline |
| Earliest deadline first | [Collapsed](slow-nodes.md#earliest-due-first-collapses): the oldest load always gets the next turn, just too late |
| Tell the node its link's speed, and pace to it | Not built. It needs a setting, and the limit may be a disk, the CPU, or an uplink that other nodes share |
| A window of running bytes, which grows while transfers take under 50 ms plus 1 ms a MB | Chosen. It needs no speed, and Little's law then gives a new call's wait, so it can be refused at once |

With it, the 48 clients get 92% of the nodes' rate as usable prefixes, and saves 92 to 99% at up to ten times capacity.

## What the design needed beside the window

- **Busy must not look dead.** A node with transfers says something every 50 ms. Silence is the only sign of a fault, and the
  client counts it in its own ticks, so that a client that was paused blames no one.
- **Calls are admitted whole.** Admitting block by block leaves prefixes with holes, whose tails cross the link for nothing.
- **A slow client must not hold the window.** One peer counts for at most an eighth of its tenant's share, and a stalled one
  for nothing.
- **No node sees a client's own link.** So the client still limits its calls that move large bodies, to `streams` each way.

## What is short

The window shares bytes between tenants, but TCP still shares the link by the connection. At the smallest window eight of a
busy tenant's clients run beside a quiet tenant's one. The quiet tenant gets every block, but at about a ninth of the link and not
a half: 16 MiB took 1.5 s from nodes of 100 MB/s. An equal rate would take a scheduler of chunks across connections.
