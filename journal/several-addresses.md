# How does a machine use several network cards?

**Chosen:** its name has an address for each card. A session deals its lanes to them, and a connection is replaced when its path is lost while another works. Nothing changes on the wire.

A node had one address, so a client reached it through one card and lost it with that card. A name with several addresses did not help: every dial took the first, and waited 900 ms before it tried the next.

## Where the addresses come from

| Design | Verdict |
|---|---|
| `--advertise` takes a list, which the masters pass on | Not built. Clients of 0.5.0 can't read it, and every location would grow |
| The node names its other addresses in the handshake | Not built. A new client could not reach a node whose first card is down, and masters would need another way |
| **A name with several addresses** | Chosen. It serves nodes, lenders, peers and masters alike, but needs DNS or hosts files |

The routing table picks the worker's card, so each card needs its own subnet. A worker with two cards still reaches a node with one address over one of them.

## Noticing a lost path

The other lanes keep the node from falling silent, and their progress excuses an unanswered ping. So a transfer with a chunk on the lost lane would wait for its deadline, or for the stall limit of 10 s.

| Rule | Verdict |
|---|---|
| `TCP_USER_TIMEOUT`, or a limit on a lane's silence | Not built. Both also end a lane whose node is only slow to read it |
| Three of the kernel's timeouts in a row | Too slow. With the sender's own card down, a node took 1.6 s to leave its master's link. It counted as silent in one run of two |
| **The kernel is resending, and gets no acknowledgement for 200 ms** | Chosen. It counts only if another lane has answered a ping, or another of the master's addresses takes a connection |

Two guesses were wrong. The first form covered only lanes, and loads missed because the node's link to its master took 4 s to give up. And lanes were dealt from a random address,
so once lane 0 had fallen back, both reading lanes could share one link for good. They are now dealt from the address that lane 0 reached.

## What it gains

`tests/python/test_several_addresses.py` joins a worker and a node with two links of 400 Mbit/s. It cuts each in turn while three threads load 16 MiB or save 8 MiB. The machine's load average was near 200.

| | The less busy link's share of a load | Calls that failed in a cut | The longest call |
|---|---|---|---|
| The client before | None | Not reached | |
| This client, and servers of 0.5.0, whose links to the master wait 4 s | Over a third | 731 and 300, nearly all quick misses | 6.0 s |
| This client and these servers | Over a third | None, in eight cuts | 1.9 to 3.6 s |

A node of 0.5.0 takes each block whole, so a single put to it crosses one link. No real cards were used, and throughput was not timed.
