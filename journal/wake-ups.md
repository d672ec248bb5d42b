# Where a transfer's time goes: wake-ups

This is the path of 9595fdd, with a thread for each connection. [Lanes](lanes.md) replaced it.

## The problem

Batches of eight 2 MiB objects missed their targets, and CPU per GB was about twice what copying and hashing explain. In a
`perf` profile of the transfer threads at both ends, waking and switching threads was the largest cost, at about a fifth.
Each copy and each checksum was 4 to 9%. On a virtual machine, a wake-up of an idle core goes through the hypervisor.

The variants are at 2172786, behind `TRIAL_` variables, and `benchmarks/trials.sh` there runs them.

## What was kept

| Change | Why | Result |
|---|---|---|
| A receiver sleeps until 1 MiB has come (`SO_RCVLOWAT`), or for 5 ms | It woke at least once a chunk | A loading client sleeps 1.5 times per MB, not 5 |
| A same-machine send buffer of 512 KiB, not 128 | It held less than a chunk in flight, so one write's two ends took turns | One 256 MiB put: 1.3 to 1.6 or 2.0 GB/s on one machine, and 2.7 to 3.2 on another |
| The blocks of a save share a commit (bfad5d2) | A trace of context switches showed the first block's commit taking a round of the log, about 1 ms, and the other seven waiting for a second | The masters sleep 2.3 times per MB saved, not 6, and use 0.1 CPU s/GB, not 0.3 |
| A chunk on tmpfs is cached from its fourth read, not its second, and its checksums never | Chance second reads filled the cache with fresh huge pages, and the first touch of each stalled a read | One client, 2 MiB: 1.7 to 2.3 GB/s on one machine, and 2.7 to 4.0 on another. A third, busier pair went from 3.8 to 2.8. A cache that is already full has no such stalls |

An [earlier trial](client.md#the-transfer-loop) of low-water marks found nothing. It set the mark within one chunk, which
still leaves a wake-up for each. The gain is in spanning several. The price is that a refusal, which is shorter than the
mark, is heard up to 5 ms late.

All four together, in three alternating runs of `benchmarks/python_io.py --sizes 2 --working-set-gib 2 --round-mib 256` on 32
idle AMD EPYC cores. Runs that other work disturbed are left out, and those went either way by up to a factor of two.

| 2 MiB | Before, GB/s | After | Before, CPU s/GB | After |
|---|---|---|---|---|
| Gets, 1 client | 3.1, 3.2, 3.1 | 6.2, 5.2, 6.7 | 1.24, 1.14, 1.21 | 0.82, 0.97, 0.77 |
| Gets, 8 clients | 20.0, 18.8, 19.0 | 23.3, 27.6, 23.6 | 1.06, 1.13, 1.15 | 0.79, 0.79, 0.93 |
| Puts, 1 client | 5.9, 4.5, 4.6 | 5.0, 5.8, 4.8 | 0.93, 1.24, 1.21 | 0.97, 0.86, 1.05 |
| Puts, 8 clients | 18.5, 19.1, 21.2 | 18.6, 17.1, 18.8 | 1.24, 1.21, 1.12 | 1.16, 1.23, 1.11 |

Gets gained. Batches of puts did not, beyond the noise, and with eight clients they may have lost a little.

A second machine of the same description needed twice the CPU for every row. There the mark and the send buffer, in one run
each, cut CPU for 2 MiB gets from 1.88 to 1.50 s/GB with one client and from 2.32 to 2.00 with eight, and left eight
clients' throughput where it was (9.6 and 8.9 GB/s).

## What was dropped

| Idea | Result |
|---|---|
| Hash and send a put from the caller's memory, with no staging | Up to a seventh less of the client's CPU, and no more throughput. The copy's cost was mostly the read from RAM, which the hash then pays. A buffer that changed in mid-put would also have looked like corruption to the node |
| Spin for 50 µs before sleeping | As few sleeps as the mark, but gets cost up to a quarter more CPU |
| A mark of 512 KiB, or one that shrinks towards the end of a reply | No better than 1 MiB |
| Pieces of 1 MiB for short batches | No clear gain, and a tenth more CPU |
| Writing to tmpfs on a second thread, while the next chunk arrives | Not built. The first guess was that this write bounds a single put, but it is an eighth of the node's time, and the client is the slower end |
| `splice` from the node's buffer | Not built. It would save the kernel zeroing and filling pages, but nothing tells the node when its verified bytes may be reused |

## What is left

A batch of eight small gets takes about 1.4 ms, and of puts 2.6 ms before commits were shared. That is half the time of a batch of
2 MiB objects, and most of it is at the masters: a round of the log passes through more than a dozen threads in turn. Two of
those hops look needless. A link accepted from another master is still polled by the clients' runtime, and each message
also wakes the peer runtime's second thread. One peer thread cut the masters' sleeps by a quarter, but was not tried under a
fleet's load.

One copy is still written over one connection, so a single large put is bounded by one core at each end.
