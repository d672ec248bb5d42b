# How a node moves bodies

A node must feed 10 GB/s or more, with puts durable and every chunk verified in private memory before it is sent. That
rules out `sendfile` and `splice`, so the choice was how chunks get into that memory.

[Drive queues](drive-queues.md) has the later trials of io_uring, large I/Os and tmpfs. The separate path for tmpfs that is measured
here is gone.

All figures are from `kvkeep bench io --sizes 8MiB` on 32 AMD EPYC cores with ext4 on one virtio disk, which changes speed
from minute to minute. The variants are at 5ecb28b, behind `TRIAL_IO=threads|ring|cached`, `TRIAL_SMALL` and `TRIAL_PARK`.
"Busy" means that other work held the load average between 60 and 235, so CPU per GB is the steadier number there.

## Direct I/O against the page cache

The page-cache variant read 2 MiB ahead with `fadvise`, started write-back after each chunk, and had its pages dropped
every 0.1 s to stand for a disk far larger than RAM.

**First round,** on a quiet machine at 99e2690, 8 clients, two runs each:

| | Gets, GB/s | Puts, GB/s | Servers' CPU s/GB, gets |
|---|---|---|---|
| Page cache | 1.84, 2.03 | 3.00, 3.18 | 1.42, 1.30 |
| Direct, threads | 1.87, 2.06 | 1.91, 2.31 | 0.94, 0.86 |
| Direct, io_uring | 1.86, 2.01 | 2.29, 2.16 | 0.81, 0.78 |

Direct I/O was expected to win, and lost the puts by a third. It was at the raw direct limit measured in that run, 2.1 GB/s,
so the page cache was beating the "limit". The guess was that its large folios reach the device in a few segments, where a
256 KiB buffer of small pages is 64. Cutting the buffers from huge pages bore that out.

**Second round,** with huge-page buffers, busy, 8 clients, three alternating runs:

| | Gets, GB/s | Puts, GB/s | Servers' CPU s/GB, gets |
|---|---|---|---|
| Page cache | 1.60, 1.68, 2.33 | 2.50, 2.71, 2.45 | 1.73, 1.41, 1.21 |
| **Direct, threads** | 3.57, 4.35, 3.36 | 3.17, 3.54, 3.06 | 0.72, 0.91, 0.74 |
| Direct, io_uring | 4.05, 3.58, 3.55 | 4.68, 3.27, 3.54 | 0.67, 0.59, 0.57 |

Direct I/O stays. Left warm, the page cache served 15 GB/s, but that is RAM, which 8 TB will not fit. The node's own cache
holds only what is read twice, already verified, and within a stated bound.

`fio` uses small pages by default and so understates this disk. The benchmark's own raw limit uses huge ones.

## io_uring against threads

The ring variant had one ring and one thread for each disk. A ring for each connection would have saved a hand-over, but
then a frozen client would sit on completed reads, and so on their ranges and on everyone who shares them.

The ring saved 0.05 to 0.3 CPU s/GB. Its throughput was within the disk's own spread. Containers often forbid io_uring, and
a lending client runs in one, so the threads had to exist either way. One path was worth more than that saving. With a
device several times faster than this one, measure again.

## Bytes in flight

Gets from tmpfs, quiet machine, 8 clients:

| Node's sockets | GB/s | p99, ms | CPU s/GB, all processes |
|---|---|---|---|
| BBR, the host's default | 15.2 | 83 | 1.77 |
| CUBIC | 15.5 | 56 | 1.71 |
| Reno | 15.5 | 54 | 1.75 |
| Reno, `TCP_NOTSENT_LOWAT` 128 KiB | 15.8 | 49 | 1.70 |
| Reno, `SO_SNDBUF` 512 KiB | 17.5 | 51 | 1.56 |
| **Reno, `SO_SNDBUF` 128 KiB** | 20.8 | 42 | 1.34 |

Congestion control was expected to matter most, and moved only the tail. The send buffer mattered more, presumably because
64 streams of 4 MiB each overflow the CPU's caches between the send and the receive. A real network needs its
bandwidth-delay product in flight, so both settings apply only between processes on one machine. The buffer
later grew to 512 KiB, for [fewer wake-ups](wake-ups.md).

## Index writes beside direct I/O

Durable 2 MiB puts with 8 clients fall short of the raw disk. Sampling where the nodes' threads sleep found 15% of the
blocked body writes waiting for the file's lock, not for the disk. A buffered index write takes that lock exclusively, so
each one drains the direct I/O in flight. Dirtying the index through a mapping takes no such lock. That variant is at
bbdc414, behind `TRIAL_MAPPED=1`.

Ten alternating pairs of `kvkeep bench io --dir DIR --working-set 2GiB --round-size 256MiB --ram-cache 64MiB --sizes 2MiB
--clients 8 --rounds 5`, at load averages of 50 to 210, with raw writes at 3.0 to 6.9 GB/s. Medians and ranges:

| Index writes | Puts, GB/s | Of raw | First fill, GB/s | Gets, GB/s |
|---|---|---|---|---|
| **`pwrite`** | 2.9 (2.5 to 4.0) | 74% (57 to 91) | 2.2 (1.6 to 2.6) | 4.2 (3.4 to 5.0) |
| Through a mapping | 3.2 (2.6 to 4.0) | 81% (50 to 93) | 2.6 (1.9 to 3.3) | 4.5 (4.2 to 5.5) |

Puts gained 11%, but gets, which write no index, gained 8% too, so these runs do not show that the mapping helps. That is
too little to put unsafe code on the path that makes a put durable. A quiet machine could settle it.

## Smaller choices

| Change | Why it was tried | Result |
|---|---|---|
| tmpfs files on huge pages | A profile put about a third of a read's CPU in finding 4 KiB pages | Servers' CPU s/GB, busy: gets 0.52 to 0.40, puts 0.53 to 0.33. Formatting 1 GiB took 2.1 s against 0.6 s. It does nothing for a real disk |
| A worker waits 5 ms for its connection's next request | Small requests queued on epoll's lock | 64 KiB gets, 8 clients, busy: 1.48 and 1.08 GB/s to 1.84 and 2.06. No clear change for one client |
| The RAM cache on cold reads | It must cost them nothing | Quiet, 8 clients: 15.47 GB/s with it and 15.50 without |

Mapping a tmpfs file would also skip the page lookups. It was not built: a truncated file would then kill the process,
which may be an inference engine, with SIGBUS.
