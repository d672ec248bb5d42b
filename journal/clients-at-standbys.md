# Clients at standbys

## The problem

Every lookup went to the primary and to a witness, and every reserve and commit to the primary. Its packets grew with the
clients, and a failover at 6,000 clients never ended. [Overload](overload.md) has the runs, and what clients do when it is too much.

## Lookups

| Option | Outcome |
|---|---|
| Keys to the primary, a witness's term from a standby ([before](lookups-without-a-primary.md)) | One round trip, but two masters' packets for each lookup, and a second protocol for a silent primary |
| A read index from the primary, and a majority of standbys when there is none | Not built. It is two mechanisms again, and a frozen primary costs a timeout |
| **Ask a majority where their logs end** | Kept. A log as up to date as a majority's holds every committed entry, which is the test for winning an election. Two standbys are a majority, so the primary's loss changes nothing |

A standby holds entries that may have committed without its knowing. Waiting to apply them would tie lookups to the log's sync,
so it answers at once for keys that they don't name. The simulator catches the omission of that check on its first seed.

Standbys had to learn of quarantine. We did not log each opening: that would have gone into snapshots, and silence and the hint
of a put under way change too often for the log. The primary sends briefings that may be lost. A mount opens once in an epoch, and
only the log ends either, so a stale briefing can only hide a record.

It costs a round trip between masters. Medians at a light load on one idle 8-core machine, with TLS, two runs on each of two
machines (`bench fleet --records 20000 --nodes 2 --disks 1 --clients 2 --load 0.005 --only steady`):

| ms | Lookup before | Lookup now | Put before | Put now |
|---|---|---|---|---|
| One master | 0.42 to 0.60 | 0.41 to 0.54 | 2.8 to 3.6 | 3.0 to 3.5 |
| Three masters | 0.46 to 0.62 | **0.74 to 0.95** | 4.0 to 4.5 | 3.7 to 4.7 |

So `kvkeep up`, which starts three, is 0.3 ms slower for each lookup. Each poll wakes a peer thread on both masters and then a
lookup task. Reading poll replies on the thread that answers would save one of those. It has not been tried. To lose none, the client would have to ask
the second master itself, and compare the two logs' ends: a second protocol, for small clusters alone.

## Puts

A standby relays them as if they had come on the client's own connection to the primary, which a ticket names. So reservations
end with that connection as before, and the primary's logic did not change. Request ids rise, and the primary drops a relayed
request that a later one has overtaken. Connection ids start at random, or a reply that outlived a restart could reach another client.

## The primary's packets

Packets a second in and out, with 3,000 clients, one-core masters, and a tenth of the keys one to a request. One run each.

| Share of the peak | Before | Lookups at standbys, on smaller machines | And puts relayed, and hints sampled |
|---|---|---|---|
| 0.3 | 94,000, collapsing | 38,000 to 40,000 | 14,000 |
| 0.5 | 91,000, collapsed | 47,000 to 84,000 | 19,000 |
| 1 | Links were breaking | 71,000 to 106,000 | 29,000 |

We guessed that releases to nodes were the unexplained packets. They were already batched. What we found by reading, and did not
count apart: a load that was late sent the primary one `Slow` hint **for each block**. So lateness added up to 32 messages for each
lookup, just when there was no room. A crowded primary now hears one in 5 s from each client. What remains at a light load is
about 3 packets for each request, and for each idle link a ping, its echo and an acknowledgement every 2 s.

## A lookup's roofline

| Cost | |
|---|---|
| The catalog | Two or three cache misses a key, at 9 ns each when overlapped ([master speed](master-speed.md)): 1 µs for a prefix of 32 |
| The message | A read and a write through TLS and TCP, and 3 packets. A few µs each on real hardware, by estimate |
| The poll | 4 system calls and one round trip, shared by all the lookups that wait |

At half the peak there are about 19,000 lookups and 10,000 reserves and commits a second. Each standby's `io` threads took 43% of
a core for half of them, or 30 µs a message on these virtual machines. So we are some ten times off, the cost is the message and
not the keys, and the next gain is in fewer messages: one link for all the workers of a machine would merge eight clients' into one.
