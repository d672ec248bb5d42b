# What does a node's CPU go on?

**Chosen:** the lane that sends a chunk verifies it, just before it encrypts it. Reads stay at 1 MiB on disk threads, and lanes keep the
host's congestion control. Both of those have [since changed](hand-offs-and-pacing.md).

## The problem

A node should spend 0.4 s of CPU on each GB that it reads and sends. It spent 1.4, and 7bf2ef4 had been quoted at 0.9. That was no
regression: the two figures came from different machines. Side by side (`git show 6b3d1a5:docs/figures.md`), 7bf2ef4 costs more.

All figures are from 10 cores of a Zen 5 virtual machine, with TLS over veth, a loop device over memory, and 8 clients that get objects of
8 MB. Other work held the other 22 cores at load averages of 60 to 300, which moves every figure by a tenth or more.

## The roofline

`benchmarks/drives.sh roofline` times each part alone, on one thread. The node's column is from a profile in the same minute.

| CPU s/GB | Alone | In the node |
|---|---|---|
| Checksum, of bytes in RAM | 0.05 | 0.07 |
| AES, of bytes in the core's cache. From RAM it is 0.18 | 0.09 | 0.13 |
| TCP without pacing | 0.32 | 0.36 |
| of which the socket's copy, and the kernel's clearing of its pages | | 0.09 |
| of which TCP's own work | | 0.10 |
| of which the router and the receiver's half of TCP, which veth charges to the sender | | 0.16 |
| A direct read, with its sleep and the hand-over between threads | 0.05 | 0.10 |
| The node's own code, and other system calls | | 0.09 |
| **Sum** | **0.51** | **0.74** |

So 0.4 is under this machine's roofline while packets cross veth. Without veth's part the roofline is 0.35, and the node is at 0.58.

The loop device's copy is in neither column. A kernel thread makes it, at about 0.2 s/GB, on the same cores. A drive's DMA would not.

## Pacing

A quarter of the first profile was in `_raw_spin_unlock_irqrestore` and timer interrupts, under `tcp_write_xmit`. The host's default is BBR,
with no `fq` queue to pace for it, so each socket sets a timer for each 64 KiB, and on a virtual machine each timer leaves the guest.

| | Plain TCP, s/GB | The node |
|---|---|---|
| BBR | 0.77 | 1.31 |
| CUBIC, set on each socket after its handshake | | 1.32 |
| Reno from the socket's start | 0.32 | 0.81 |

The second row is the trap. Once BBR has started a socket's pacing timer, a change of congestion control leaves it running. That is
probably why [two](disk-io.md#bytes-in-flight) [earlier](lanes.md#threads-and-wake-ups) trials found that the choice hardly matters.
Loopback sockets now choose Reno before they connect or listen. Others keep the host's choice: Linux's own default is CUBIC, which does not pace,
and an operator who chose BBR may have a network that needs it. The benchmark reports both.

## What else was tried

| Change | Result |
|---|---|
| Verify on the lane's thread, so that AES finds the chunk in its core's cache | Kept. AES and checksum went from 0.26 to 0.19 s/GB, and the node from 0.81 to 0.74 |
| Reads of 2 MiB, which bring a small block and its table in one I/O (16e0611, `TRIAL_SPAN`) | Dropped. Medians of three: 0.69 to 0.60 s/GB for objects of 2 MB, but 0.61 to 0.64 for 8 MB. One run on the quieter cores had both slightly worse |
| `TCP_NOTSENT_LOWAT` of 1 MiB | Dropped. 0.81 to 0.77 in one run, for four times the bytes that can't be withdrawn |
| `Alive` at every other tick, for a session that only waits | Kept for the count of packets. Among 6,000 sessions the node went from 0.95 to 0.92 s/GB, which is within the noise |

## What is left

- `MSG_ZEROCOPY` of the sealed record would save the 0.09 of copying and clearing, on a real network card. Across veth the kernel copies anyway,
  so it can't be measured here. The record's buffer must then stay untouched until the kernel reports it sent.
- io_uring would save part of the 0.10 of reads. [It was tried](drive-queues.md#the-roofline), and saved 3 to 15% of the node.
- The node's own code handles each chunk by itself: two boxed futures, three locks and a counter. Doing that once for each I/O might save 0.03.
- Among 6,000 sessions a GB costs 0.2 to 0.3 s more. Over a thousand of them wait at any time, and most calls are refused, so most packets are
  `Alive`, a request or a refusal.
