# How do bytes get between a client and 400 nodes?

**Chosen:** one session to each node, of one or more long-lived connections ("lanes") that each carry many transfers, run as
tasks on a few threads. A client's threads share their tasks, and a node's each keep their own.

## The problem

At 9595fdd a connection carried one request at a time and had a thread at each end. A client pooled 256 in all. With 400 nodes
it made a TLS handshake for every three objects, and under 8% of loads were on time. A larger pool would have cost a node a
thread for each of its 6,000 clients.

## How many lanes

One connection is one core's work at each end, about 1 to 3 GB/s, so a fast link needs several.

| Rule | Result |
|---|---|
| Nine lanes for any large object | On 1 Gbit/s links, 23 to 30% of segments were resent: every flow's first burst met the same 5 ms queue |
| One for each 1 GB/s that the node has lately given | No resends for loads on those links. But on Zen 3 a lane carries under 1 GB/s, so it never earned a second |
| One for each 400 MB/s | Chosen. A link's queue grows with its speed, and so does the number of flows on it |

## Threads and wake-ups

The variants are at f5ade76, behind `TRIAL_` variables, and `benchmarks/trials.sh` there runs them. These are medians of three
runs on 32 idle Zen 3 cores, with TLS over veth and 8 MiB of bfloat16 an object. Each cell is GB/s, then CPU seconds per GB.

| | Gets, 1 client | Gets, 8 | Puts, 1 | Puts, 8 |
|---|---|---|---|---|
| 9595fdd | 3.0, 2.15 | 10.0, 2.72 | 3.5, 1.92 | 8.3, 2.88 |
| A lane for each GB/s, and a yield after each chunk | 3.6, 1.66 | 12.5, 1.95 | 2.7, 1.92 | 9.9, 2.26 |
| Four times the lanes | 4.7, 1.54 | 13.4, 2.04 | 3.3, 1.92 | 10.3, 2.39 |
| That, with a yield every four chunks | 5.0, 1.47 | 14.3, 1.92 | 3.5, 1.85 | 10.8, 2.23 |
| That, with no yield but Tokio's own | 4.7, 1.51 | 14.3, 1.96 | 3.2, 1.70 | 10.7, 2.24 |
| Twice the lanes, and a yield every four chunks | 4.3, 1.44 | 14.4, 1.89 | 3.6, 1.71 | 11.0, 2.23 |
| Four times the lanes, each tied to one of 16 threads | 6.0, 1.55 | 13.4, 1.86 | 3.2, 1.75 | 9.6, 2.06 |

- A yield looked free, and is not: Tokio wakes an idle thread to steal the task. On Zen 5, wake-ups were 13% of a profile, against 3%
  at 9595fdd. Lanes now yield every MiB. With no yield, a request could wait behind tens of megabytes on its lane.
- `SO_RCVLOWAT`, which paid when [threads blocked on sockets](wake-ups.md), now gains under 5%. So do a larger
  `TCP_NOTSENT_LOWAT`, a fixed send buffer, and CUBIC in place of BBR. None was kept.

## A runtime for each thread

In a shared runtime one thread waits for all sockets and then wakes another, which a lone client pays for at every step. We first
kept it, since two busy lanes that are tied to one thread leave others idle. Then one client's gets from a real disk turned out
a third slower than at 9595fdd. Medians of three runs, in GB/s, each row at a different time on the same kind of machine:

| Own runtimes | Gets, 1 client | Gets, 8 | Puts, 1 | Puts, 8 |
|---|---|---|---|---|
| None (eb7f70e's design) | 4.3 | 14.4 | 3.6 | 11.0 |
| At both ends (8ea6fc9) | 5.2 | 16.6 | 3.8 | 11.8 |
| On nodes only. Chosen | 4.2 | 15.2 | 3.5 | 11.8 |

Both ends is the fastest, but a runtime takes up to four descriptors, so each client took 64 more of its engine's. The test that
bounds a client's descriptors caught that. With nodes only, and 16 chunks of read-ahead in place of 8, gets from a real disk are
level with 9595fdd's.

The test of a node's memory then failed. Each idle thread held a huge page for its last buffer, and 4 MiB that
the allocator set aside for scratch space. Kept buffers now return to their pool each second, and scratch space is mapped directly.

## One client's puts

They are still up to a quarter slower than at 9595fdd on loopback. Of the 4 ms that 8 objects of 2 MiB take, planning their
compression is 0.25 ms, and the wait for the nodes' credit 0.3 to 0.7. Neither was there before.
