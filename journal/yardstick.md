# Measuring as deployed

The first figures came from loopback, without TLS, on four nodes and with random bytes. Behind a 10 Gbit/s link kvkeep and
Mooncake Store both delivered 1.2 GB/s, and on 400 nodes a warm client dialled 2.7 connections for each load. Neither showed
on loopback.

## The network

| Option | Why, or why not |
|---|---|
| Shape loopback, with filters by port | The earlier way. It needs fixed ports, has one queue for all machines, and the product takes its loopback path |
| Named namespaces on a bridge | Names collide between runs and outlive a crash. A bridge has 1,024 ports, and ARP's table is shared by the host |
| **Unnamed namespaces behind routers** | Held by descriptors, so the kernel cleans up. Both ends of a link have one hardware address, so there is no ARP |

A client is put on a machine by moving the calling thread there for each call, so all clients stay in one process and share
its buffers and clock. Raw TCP gets 1.24 GB/s through 10 Gbit/s, and 3.04 through 25.

Bytes were first counted where they were sent, and puts showed 1.15 on the wire for each byte. The excess was what the full
link dropped. They are now counted where they arrive, and resent segments are a figure of their own.

## Bodies

Normal numbers of one scale compress too well. The mean entropy of the exponents in each 256 KiB chunk gives these ratios:

| State | Entropy bound | Three levels of 2 bits |
|---|---|---|
| SmolLM2-135M, SmolLM2-360M, GPT-2 | 1.460, 1.463, 1.434 | 1.426, 1.427, 1.378 |
| Channel scales with log deviations 0.6 for keys and 0.3 for values, the first guess | 1.490 | 1.470 |
| 0.9 and 0.6 | 1.462 | 1.429 |
| 1.0 and 0.6 | 1.457 | 1.418 |

The generator uses 0.93 and 0.6.

## The size of a block

With blocks of 2 MiB, a mean prompt fills a 10 Gbit/s link for about 55 ms, so any two that overlap are late. Capacity is then a
few requests a second, and a run of 20 s had 63 requests and lost 12% to evictions alone. The first sweeps did not end
within five minutes. Blocks of 1 MiB on that link take as long as a fleet's do on 100 Gbit/s, and give 400
requests or more. That was settled before the new data path existed.

## The peer

A second replay in Python would have had its own clock, checks and scoring. Instead the peer's client runs behind a socket and
works on the replay's own buffers, in shared memory. Mooncake's on-time share at 25 requests a second, without a failover:

| Connections to each node | Reads before its hot cache admits an object | Share |
|---|---|---|
| 16 | 2 | 83% |
| 4, its default | 3, 2, 1 | 90, 91, 94% |
| 1 | 2 | 97% |

At 34 requests a second, one connection gave 96.4% with admission at the first read and 96.3% at the second, so it gets the former.
Its failover takes 10 s of the 30, so it has no capacity through one. The comparison is therefore with its capacity without a
failover.

## Sharing cores

The first search ran six systems at once on 32 cores, and gave kvkeep 72 to 96 requests a second and Mooncake 32 to 38. With 16
cores for each side they reached 93 to 106 and 40 to 43. The ratio hardly moved, but the figures were a sixth too low.

Mooncake's share stays near 95% over a wide range, with a p99 near 260 ms, so its capacity is the noisier one. With one seed it
had 93.9% at 42 requests a second, and 94.8% at 50.

## Found bytes are what the lookup found

The score divided on-time bytes by delivered bytes, so a load that was cut to its head seemed all on time. The replay now calls `locate_prefix` and then `read_prefix`, as the
adapters do, and counts the first. A `match_prefix` before each load would have doubled the lookups and could disagree with the load's own. A head earns time only for its own bytes.
Giving it the whole prefix's time would reward a load that waits until its deadline and then returns little.

The baseline is bdd0a97d, which is the product of 23ba8564 with this score. It ran the full scale model through a failover, on 32 cores with nothing else running. Each cell is one run,
and gives the share of LRU's hits and of found bytes.

| Requests a second | Seed 101 | Seed 102 | Seed 103 | Cores |
|---|---|---|---|---|
| 75 | 99.1%, 99.0% | | 98.9%, 99.3% | 18 |
| 82 | 53.3%, 54.8% | 97.5%, 98.6% | 95.0%, 95.9% | 20 |
| 89 | | 86.2%, 88.0% | | 22 |

In the run of 53% the virtual cores waited 225 s for the host, against 1 or 2 s in the others. So the capacity is 75 for certain, and about 82.

## The benchmark's own CPU

It was thought that the checks fill the cores. Timed on each thread's own clock, they and the rest of the harness took 7 to 10% of all CPU at 30 a second on 4 nodes, and 14% at 80.
The largest part of that was the first touch of buffers, since only a quarter of `--memory` was touched beforehand. Those faults also delayed the start of loads, and so counted against the store.

| Seconds for a GB in RAM, median of five | Make | Check |
|---|---|---|
| Make each page again, then compare | 0.070 | 0.121 |
| **Compare in one pass** | 0.073 | 0.064 |
| The same with AVX2 (2925ad71), and with AVX-512 | 0.073, 0.079 | 0.076, 0.079 |
| The floor: fill the memory, or read it | 0.056 | 0.051 |

The loops wait for memory, so wider vectors gained nothing and were dropped. Spoiling the buffers costs 0.008 s a GB. Every byte is still compared, and the bodies are the same.
The replay now also touches as many buffers as one timeout's requests need, before its clock starts. The one pass explains about 0.04 s a GB of the gain below, and that the rest.

| 4 nodes at 30 a second, three runs each in turn, on a busy machine | Before | After |
|---|---|---|
| The harness's seconds for a GB of prompts | 0.237, 0.193, 0.157 | 0.065, 0.064, 0.068 |
| Its share of all CPU | 10%, 9%, 7% | 3%, 3%, 3% |
| The p99 delay before a load starts, ms | 270, 276, 108 | 7, 8, 2 |

Far past capacity the replay's own buffers run out: at 80 a second on 4 nodes with 4 GiB, loads started 12 s late. Dropping requests that find no buffer was considered and refused.
It would be admission control in the benchmark, and would hide a store's collapse. The report shows the delay instead.

## Tenants and agents

A client for each of 64 tenants on each of 32 machines would be 2,048 in one process. One for each tenant would put a heavy tenant behind one link. So a tenant gets clients by its share
of the bytes. Tenants of a trace that use the same id use the same key with different bodies, so a leak between tenants shows as wrong bytes.

At 630 KiB a block, a median agent's prompt would have 14 s in the scale model, and 400 sessions would need 280 GB. So those blocks shrink a hundredfold with the links, to 6,450 bytes.
That keeps the load times and each node's blocks a second as in the fleet. It overstates whatever a block costs in padding and headers.
The first sessions are met midway, since one takes 80 turns to grow.
