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
