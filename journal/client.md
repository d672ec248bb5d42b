# The client: gates, streams and when to give up

The gates still stand. [Lanes](lanes.md), [the node's scheduler](node-scheduler.md) and [majority lookups](lookups-without-a-primary.md)
replaced the rest.

## Keeping a deadline without touching a buffer afterwards

A call must return at its deadline, and after that nothing may touch its buffers. The transfer may be blocked on a frozen
node at that moment.

- *Wait for the transfer thread to notice.* The deadline then depends on a dial or a TLS handshake that can't be
  interrupted. Not built.
- *Run the transfers on the caller's thread, in an event loop.* One stream moves about 1.2 GB/s here with both checks on,
  and the target for one client is 7. Not built.
- *A gate for each transfer* (`gate.rs`), chosen. The gate is a lock held only for one chunk's copy between staging and
  the buffer. Closing it waits for at most that copy, and shuts the socket down so that the thread frees itself later.
  Gets need the staging copy anyway, to verify first. Puts pay one extra copy in the core's cache.

## One buffer, one object

A read that fails looks its key up again, and by then the key may hold a new value. Reading the new value over the old
would give a hit more often, but a second failure would leave the two mixed. So a buffer is bound to the first object that
its key is found to hold, and a different one is a miss. The key really was absent at some moment of the call.

## When to ask the standbys

A fixed 20 ms hedge would send every lookup to every master just when the primary is saturated. The client instead
measures *silence*: the time for which the primary has owed an answer and sent nothing at all. A saturated primary keeps
answering something, and a frozen one does not. Once it is silent, later lookups skip the wait. With the primary frozen,
800 of 800 loads hit, and the slowest took 24 ms.

The first run of that benchmark showed a slowest load of 4.7 ms, which a 20 ms hedge can't give. It was allocating its
buffers after the freeze, and the election was over before the first load.

## Order of transfers

First come, first served lets a 512 MiB prefix hold up a 2 MiB one for its whole length. Shortest first starves long
prefixes under load. Each piece is instead due at its call's start plus 1 ms for each MB ahead of it in the call, which is
the slope of the on-time limit, and the earliest due runs first. Beside back-to-back 512 MiB loads, 2 MiB loads had a p99
of 4.7 ms, against 4.3 ms alone.

## The transfer loop

The alternatives are in commit 297d326, where `benchmarks/client_trials.py` runs them in turn on one cluster. These are
medians of three runs on an otherwise idle 32-core AMD EPYC machine, with four nodes on tmpfs. Each cell is GB/s, then CPU
seconds per GB over all processes.

| Design | 2 MiB, 1 client | 2 MiB, 8 clients | 32 MiB, 1 client | 32 MiB, 8 clients |
|---|---|---|---|---|
| 16 streams, ordinary stores | 3.4, 1.27 | 13.3, 1.81 | 9.5, 1.07 | 17.4, 1.71 |
| **Streaming stores (kept)** | 3.7, 1.18 | 12.9, 1.80 | 9.1, 1.16 | 20.5, 1.44 |
| `SO_RCVLOWAT` while a chunk arrives | 3.6, 1.20 | 13.2, 1.81 | 9.7, 1.04 | 17.9, 1.67 |
| 4 streams | 2.9, 1.05 | 10.9, 1.76 | 4.9, 0.74 | 19.2, 1.33 |
| 8 streams | 3.6, 1.21 | 13.1, 1.85 | 7.0, 0.90 | 22.0, 1.34 |
| 32 streams | 3.9, 1.64 | 12.7, 2.08 | 10.9, 1.48 | 13.6, 2.15 |
| Pieces of 1 MiB at most | 3.9, 1.65 | 12.5, 2.05 | 8.1, 1.33 | 17.1, 1.80 |

- Streaming stores gain 18% when the machine is saturated and cost 4% when it is not.
- Low-water marks were meant to save wake-ups. They changed nothing beyond the noise.
- Eight streams win when eight clients share one machine with the nodes, and lose a quarter for a client alone. A worker
  usually has its machine to itself, so the default is 16, and `streams=` changes it.
- Smaller pieces were meant to speed up a short batch. They gained about a tenth there, for a third more CPU.

A profile of the client's transfer threads showed the kernel's copy out of the socket as the largest cost, about twice the
copy to the buffer, with the checksum third.

## Tails of 120 ms

With one client, about one batch in a hundred took 45 to 130 ms. A busy machine was the first guess, but the stalls were
too alike. Changing only the node's congestion control from BBR to Reno cut the slowest of 256 batches from 132 ms to
between 11 and 16. Streams between processes of one machine no longer use BBR.

## Small objects

One client read batches of 256 objects of 64 KiB at 1.1 GB/s and 1.27 client CPU seconds per GB, three times the cost of
large objects. Each read was a round trip with a wake-up at both ends. Small reads for one node now go back to back on one
connection, up to 512 KiB. That gave 1.3 to 1.5 GB/s at 0.76 seconds, both on a busy machine. Writes are not sent this
way: a node syncs each before it reads the next, so they gain more from separate streams that share a sync.

## Against `first-working`

Two alternating runs of `benchmarks/python_io.py --sizes 8`, on a busy machine. The gain is the node's and the sockets' as
much as the client's.

| | `first-working` | Now |
|---|---|---|
| Gets, 1 client, GB/s | 3.0, 2.8 | 4.0, 5.6 |
| Their p99, ms | 96, 128 | 27, 26 |
| Gets, 8 clients, GB/s | 7.9, 12.5 | 11.1, 22.3 |
| Their CPU, s/GB | 0.87, 1.08 | 0.67, 0.70 |
| Puts, 8 clients, GB/s | 4.4, 7.9 | 10.6, 18.7 |

## What was still short

[Wake-ups](wake-ups.md) takes these up.

- CPU is 0.42 to 0.58 of Mooncake's, against a target of 0.4. The same gets cost 1.39 s/GB on an idle machine and 0.70 on
  a busy one. A likely cause, not confirmed, is that with no idle core the two ends of a loopback stream share one, and
  with it a cache. Pinning them together would help only on loopback, so it was not built.
- At 2 MiB, gets are 4.5 and 3.6 times Mooncake's with one and eight clients, against targets of 5 and 4, and trail
  Valkey. A batch that small is one lookup and one piece on each stream, with nothing to overlap them with.
- One large put moves 1.7 GB/s, because a grant is written once, in order, over one connection. Several streams would
  need the node to admit one write in parts.
