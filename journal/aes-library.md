# Whose AES-GCM?

**Chosen:** ring's on a CPU that has vector AES without AVX-512, and AWS-LC's on all others. A test checks that both give the same bytes.

## The problem

At 102 requests a second the scale model took 23 of a Zen 3 machine's 32 threads. Each byte on a lane passes through AES-GCM twice, and with `encrypt` a third time.
A pass cost four times as much there as on Zen 5. AWS-LC has vector AES only for AVX-512, even in aws-lc-rs 1.20.0, which is the newest. ring 0.17.14 has it only for AVX2.

## Options

`cargo run --release -p kvkeep-aes --example aes_speed` gives seconds for each GB, for a chunk in a core's cache. Each cell is sealing to another buffer, and then opening in place.

| | AWS-LC, AES-128 | ring, AES-128 | AWS-LC, AES-256 | ring, AES-256 |
|---|---|---|---|---|
| A busy Zen 5 | 0.060, 0.060 | 0.122, 0.111 | 0.066, 0.066 | 0.126, 0.112 |
| That, with AVX-512 hidden from AWS-LC | 0.211, 0.202 | 0.106, 0.094 | 0.247, 0.248 | 0.131, 0.117 |
| An idle Zen 3 | 0.231, 0.231 | 0.148, 0.121 | 0.250, 0.249 | 0.162, 0.134 |

Either library alone would double the cost on one kind of machine, so `core/aes` holds both. TLS itself stays with AWS-LC. Intel's and ARM's CPUs were not measured.

## What it gains

Three alternating runs on the idle Zen 3. The machine's host was busy during AWS-LC's first. The loads are those of `benchmarks/trials.sh` at 4ebf4cff, with `CORES=0-4`.

| | AWS-LC | ring |
|---|---|---|
| 64 blocks of 2 MB, ms | 45.4, 29.9, 30.2 | 28.8, 27.2, 28.6 |
| CPU ms of that load | 198, 136, 145 | 132, 130, 137 |
| With `encrypt`, ms | 46.2, 35.5, 41.1 | 30.9, 30.7, 34.9 |
| CPU ms of that load | 209, 163, 182 | 141, 139, 163 |
| Cores for half of the scale model, at 50 requests a second for 6 s | 6.7, 6.0, 7.2 | 5.9, 6.0, 6.3 |

The last row's ranges overlap, and its ring runs also had the [new queue](overloaded-small-disks.md). [The floor](hand-offs-and-pacing.md#where-it-stands) for the plain load falls from 23 ms to about 19.5.
So the load takes 1.39 to 1.48 times its floor, and **the target of 1.3 is still missed.** The bare cipher promised 19 CPU ms a load, and about 7 showed. We don't know why.

## Copies, zeroing and allocations

We expected to find some, and found none that was worth removing. A record is already opened where it was received, and a chunk is decoded from there to the caller's buffer.
These are shares of all CPU in a profile of a quarter of the scale model on a busy Zen 5, with `encrypt`:

| | Share |
|---|---|
| The kernel's switches between threads, and the locks around them | 16% |
| AES-GCM | 7.5% |
| The kernel's copies, for sockets and files | 6.8% |
| Zeroing new pages. Most are the nodes' buffers, and that dies away during the run | 6.6% |
| The codec | 4.2% |
| Checksums | 1.6% |
| Every `memcpy` in every process | 1.5% |

The rest is spread thinly over TCP, timers, the masters and the benchmark's own checks.

ring works only in place, so sealing a record and opening an encrypted chunk each begin with a copy. That costs 0.01 s/GB on Zen 5 and 0.02 on Zen 3, and is in the figures above.
Opening in place would save it only for a chunk that the local cache does not want, and was not built.
