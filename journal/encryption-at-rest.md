# Encryption at rest

**Chosen:** the client stores an encrypted block as an ordinary block that is a little longer. Each chunk carries a random nonce and a tag,
under a key that comes from the block's own key. [The manual](../docs/encryption.md) has the format.

## The problem

Attention state can be turned back into its prompt, and it lay readable on every disk, local cache and peer.
[An earlier trial](encrypting-bodies.md) of encrypting bodies lost because each tenant would have had a long-lived secret to keep, and because
it was to replace TLS. But servers see only a digest of each key, so the key is a secret that callers already have. TLS stays on.

## Where the tag goes

Nodes, peers and local caches all refuse a stored chunk that is longer than its part of the block. A chunk that does not compress has no room for a tag.

| Option | Verdict |
|---|---|
| Mark `Blocks` as encrypted, and let its chunks be longer | Not built. Footprints would change, and so would the wire, the log, the disk index and the local cache. It could be used only after every server had been upgraded |
| All tags in a table at the block's end | Not built. Chunks come in any order, and none could be delivered before the last |
| A cipher that keeps lengths, with the present checksum | Not built. Nothing would stop a node from altering a body |
| Put fewer of the caller's bytes in a chunk, and tell the servers a larger size | Chosen |

So no message, server or stored format changed, and there is no field that a reader could skip. A client that lacks `encrypt` computes other
digests, and never meets such an object. The client's state machine does not know either: sizes are translated as a call enters and leaves.

A full chunk gives up 256 bytes, though it needs 28, so that the next one still begins on one of the codec's groups. The rest is stored only in an
uncompressed copy. The costs are a largest object of 1,023 MiB, and one more short chunk for a block that is a multiple of 256 KiB. We expected that
to show for blocks of exactly 256 KiB. It is about 0.04 s/GB for loads on Zen 3.

## Nonces

| Option | Verdict |
|---|---|
| The chunk's number, since each key serves one object | Unsafe. Each copy is encoded from the caller's buffer afresh, and that may have changed |
| A counter in the client | Safe until a worker is restored twice from one checkpoint. Both then draw the same object ids and counts |
| AES-GCM-SIV, which survives a repeat | Four times the cost |
| 12 bytes from the kernel for each chunk sent | Chosen. A key seals at most 4,096 chunks for each of 8 copies, so a repeat has a chance of 2^-67 |

## The cipher

One chunk in a core's cache, on a busy Zen 5 machine, in CPU seconds for each GB. These are medians of 201 timings.

| | Seal | Open | Setting up a key |
|---|---|---|---|
| AES-128-GCM | 0.054 | 0.066 | 163 ns |
| **AES-256-GCM** | 0.075 | 0.076 | 190 ns |
| AES-256-GCM-SIV | 0.336 | 0.300 | 81 ns |
| ChaCha20-Poly1305 | 0.414 | 0.403 | 36 ns |

A cluster holds billions of keys, any of which would do for an attacker, so the longer key is worth its cost. A key is set up anew for
each chunk, which is 1% of a full one, and spares all shared state. Digest and secret come from one keyed hash of 118 ns. The plain digest takes 230.

A chunk is opened from the buffer that it came in to a second one. That is no further copy, and leaves the ciphertext for the local cache.
A prefetch opens nothing.

## What it costs

`benchmarks/encryption.py` at dca08587: one Python client on loopback, 256 MB of bfloat16 a call, on 32 idle Zen 3 cores. Each pair is a median of 11 alternating
calls, without and with `encrypt`. The last column is from df8b1047, with calls of 128 MB, on Zen 5 at a load of 56.

| Call | Blocks | ms | Client's CPU, s/GB | Added | Added on Zen 5 |
|---|---|---|---|---|---|
| Save | 8 MB | 41.9, 39.9 | 0.69, 1.02 | 0.33 | 0.059 |
| | 2 MiB | 37.5, 39.7 | 0.71, 0.99 | 0.27 | 0.062 |
| | 256 KiB | 44.5, 52.2 | 0.72, 1.01 | 0.30 | 0.058 |
| | 112 KiB | 75.6, 96.8 | 0.76, 1.10 | 0.34 | 0.107 |
| Load from nodes | 8 MB | 24.2, 32.5 | 0.41, 0.66 | 0.25 | 0.071 |
| | 2 MiB | 24.5, 30.0 | 0.41, 0.65 | 0.24 | 0.058 |
| | 256 KiB | 28.1, 37.6 | 0.43, 0.73 | 0.30 | 0.073 |
| | 112 KiB | 33.5, 41.9 | 0.48, 0.73 | 0.25 | 0.073 |
| Load from the local cache | 8 MB | 16.8, 25.8 | 0.32, 0.59 | 0.28 | 0.035 |
| | 2 MiB | 16.0, 26.1 | 0.34, 0.59 | 0.25 | 0.053 |
| | 256 KiB | 22.4, 27.0 | 0.34, 0.64 | 0.30 | 0.059 |
| | 112 KiB | 26.6, 35.5 | 0.37, 0.65 | 0.28 | 0.058 |

On Zen 5 one pass over the compressed bytes is about 0.05, so little is left to gain. Random bodies, for which a pass is 0.075, added 0.06 to 0.10,
and in blocks of 16 KiB 0.11 to 0.15.

Zen 3 pays four times as much. AWS-LC has vector AES only for AVX-512, which it lacks. The bare cipher was not timed there, so how much of the 0.25
is the pass itself is unknown. Its cores' caches of 512 KiB barely hold the two buffers. Two things are left to try on such a machine:
opening in place when the local cache does not need the chunk, and ring's AES-GCM for AVX2.

## Capacity

The scale model at dca08587, at 88 requests a second, which is about its capacity, for 30 s with the primary killed. The runs alternated on 32 Zen 3 cores.

| Seed | On time, without and with | Load p99, ms | Clients' CPU, s |
|---|---|---|---|
| 1 | 75.3%, 91.9% | 1,908, 1,933 | 450, 529 |
| 2 | 91.9%, 92.5% | 1,943, 2,014 | 476, 534 |
| 3 | 97.2%, 97.0% | 1,891, 1,862 | 479, 526 |

The first run on a new machine is usually slow, so seed 1 shows no gain. No search for each one's capacity was made. But the share falls steeply
around this rate, and it is the same either way, so `bench replay` now encrypts by default. The model's links are its limit. A fleet whose limit is its workers' cores pays as in the table above.

## A wrong guess

We expected every checker to work unchanged. The first run of `chaos --encrypt` reported foreign bytes after a get that was cut short.
Its checker took every chunk to begin on a page of 4 KiB, and counted a partly written page as foreign. With `--encrypt` its pages are now 256 bytes.
