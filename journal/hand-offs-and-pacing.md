# What can be saved of a node's hand-offs and pacing?

**Chosen:** a read of over 2 MiB goes in I/Os of 2 MiB. On a host that uses BBR, only a session's first lane is paced. The disk threads stay, and io_uring is dropped.
[Later runs](catching-up.md#congestion-control) put the first lane on Reno too.

## The problem

A node spent 0.57 s of CPU on each GB of gets from a drive under CUBIC, and 0.91 under BBR. A one-thread program that does the same work spends 0.43, and the target was within a tenth of that.
With four nodes and a client on five cores, 64 blocks of 2 MB took 27 ms on links of 100 Gbit/s. The target was 1.3 times what the cores allow. **Both are still missed.**

A count of context switches showed more hand-offs than [the last account](node-cpu.md) knew of. An I/O goes from its lane to a disk thread, from there to a thread with
its own table of descriptors, and back the same way. With the drive's interrupt that is five wake-ups. The second thread lets a killed node give up its ports while a drive hangs.
It can't wake the lane itself, since that takes a descriptor which it does not have.

## Options

The variants are at 20f734e5, behind `TRIAL_` variables, and `benchmarks/trials.sh` there runs them. Each cell has three runs of 1.5 s, taken in turn on five cores of an idle Zen 3,
with TLS over veth and a virtio disk. Four clients get random bytes. The figure is CPU s/GB of the node and the three masters.

| Under CUBIC | Objects of 8 MB | Of 2 MB | Verdict |
|---|---|---|---|
| Before | 0.80, 0.76, 0.88 | 0.84, 0.78, 0.85 | |
| **I/Os of 2 MiB** | 0.72, 0.74, 0.78 | 0.80, 0.74, 0.81 | Kept for reads of over 2 MiB. Loads of 2 MB blocks took 4 to 10% longer, probably because one lane then carries a whole block |
| I/Os of 4 MiB, and twice the read-ahead | 0.70, 0.70, 0.73 | | Dropped. It doubles a lane's memory, and what an urgent read waits behind |
| No second thread | 0.73, 0.74, 0.82 | | Only to price it. A hung drive would keep a killed node's ports |
| A ring on each lane thread | 0.71, 0.71, 0.82 | | Dropped |
| That, with registered buffers | 0.71, 0.73, 0.82 | 0.77, 0.79, 0.80 | Dropped |
| I/Os of 2 MiB, and two sealed chunks to a system call | 0.76, 0.73, 0.73 | | No gain |

The ring saves no more than longer I/Os do, and moved 2.8 to 3.2 GB/s against their 3.2 to 3.4. Registering the buffers was expected to save 0.03, and saved nothing here.
Containers often forbid io_uring, so it could only have been a second path.

| Objects of 8 MB | A node's CPU, s/GB | 64 blocks of 2 MB from tmpfs, ms | CPU ms of that load, all processes |
|---|---|---|---|
| BBR on every lane | 1.00, 1.11, 1.19 | 36.5, 36.3, 40.0 | 168, 168, 180 |
| **BBR on the first lane, and Reno on the others** | 0.88, 0.84, 0.93 | 30.9, 31.9, 34.4 | 145, 148, 152 |
| That, with every I/O of 2 MiB | 0.93, 0.82, 0.94 | 31.0, 33.0, 37.4 | 142, 154, 162 |
| That, with 1 MiB unsent in the kernel | | 31.5, 37.4, 32.3 | 145, 170, 148 |
| CUBIC on every lane | 0.80, 0.76, 0.88 | 32.2, 35.2, 31.5 | 144, 158, 145 |

Reno on every lane would be simpler. But with eight nodes sending into one worker's link of 10 Gbit/s, one run resent 0.9% of segments against BBR's 0.2%, and its p99 was 34 ms against 26.
A session has further lanes only past 400 MB/s, so slow or crowded links keep BBR. Where fast sessions fill a link there is a cost. With two nodes sending into that link,
resends rose from 0.2% to 0.4 to 0.6%. The median load was unchanged, and the p99 was 21, 19 and 27 ms against 22, 22 and 20.

## Where it stands

On five cores of a busy Zen 5, which is the kind of machine that the targets came from, in three alternating runs of 3 s:

| | Before | After | Target |
|---|---|---|---|
| CPU s/GB under CUBIC | 0.53, 0.55, 0.52 | 0.47, 0.53, 0.52 | 0.47 |
| Under BBR | 0.81, 0.87, 0.77 | 0.58, 0.61, 0.61 | 0.47 |
| 64 blocks of 2 MB, ms | 24.1, 30.7, 38.3 | 22.6, 32.5, 26.8 | |
| CPU ms of that load | 112, 112, 128 | 96, 113, 95 | |

That load is bound by CPU. On the idle Zen 3 it keeps the five cores 88 to 94% busy. There `bench stress roofline` gives these s/GB for the parts alone: the copy from tmpfs 0.046, two checksums 0.104,
AES twice 0.476, sending 0.185 and receiving 0.126. For the 90 MB on the wire that is 84 ms. Decoding 128 MB adds 32, at [a rate](codec.md) that was not measured on this machine.
So five cores allow about 23 ms. The load takes 1.33 to 1.48 times that, and took 1.56 to 1.72.

## What is left

- A node that serves hundreds of sessions, each under 400 MB/s, still pays for BBR's timers on all of them. So do clients' writes. Only the host's settings help there.
- Blocks of 2 MB still take three I/Os: the table, and two halves.
- In a profile of the node before these changes, the kernel's TCP and veth were over two fifths of its CPU, and all hand-offs about a fifth. The first needs a real network card to judge.
