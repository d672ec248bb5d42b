# Cutting saves into runs

**The problem.** An agent's prompt has 1,100 blocks of 112 to 630 KiB, and masters and nodes pay for each. They now deal in runs. This entry is about the client:
where a save is cut, how a load reads a range, and what a long prompt costs. [The manual](../docs/packing.md) has the rules.

## How large a run is

| Option | Result |
|---|---|
| 16 MiB everywhere, the starting design | `a_hot_prefix_spreads_over_every_node` failed: a prompt of 48 blocks of 250 KB was one object on one node, where it had been on two. Its readers had half the bandwidth, and its spare copies came only whole |
| 4 MiB everywhere | Not built. A turn of 24 blocks of 630 KiB would always be 4 records |
| **A quarter of the bytes before the run, from 4 to 16 MiB** | That prompt is 3 runs on 2 nodes. From 64 MiB on, a tenth of the median prompt at that block size, a turn is one run |

The stripe had to change with it. It gave a node 4 to 8 objects before the next one joined, which for runs is 16 MiB or more. Runs now take turns from the first.
The bounds have not been tuned by capacity.

`put_many` does not pack, since its keys need not be read together. So LMCache's chunks stay apart.

## Blocks that exist or are busy

The client can't know which of its blocks others hold. A lookup before every save would cost each a round trip, and still race. So it reserves whole runs, and for a run that is
not all free the primary answers for each block. Compression is planned for each block, so cutting again reads no byte again. Only such saves take a second round trip.

## A load's slots are ranges

A load had a slot for each key, with its own list of copies. One way was to keep that, and let a range's first slot lead its read. Every failure would then be copied to each follower.
Instead a load begins as one slot, which is split wherever its keys' fates part: at a lookup's answers, at the local cache's, and behind the blocks that have arrived.
The rules for retries, copies and peers apply to a slot as they did.

A read is at most 4 MiB, so that copies and peers can share a run and the client's window of bytes stays fine. That figure is a judgement, and was not measured.
The driver says how far each read has got only before a tick, a cancellation or a failure. Saying so for each block would take the client's lock as often as before.

## What a long prompt costs

A save copied each key of its chain twice and hashed it, every turn. It needs only its own keys, their parent and their depth. vLLM's scheduler also sent all the earlier
names to each worker, and its workers and SGLang hashed them in Python. Those now pass `skipped`.

`benchmarks/long_prompts.py`, with 24 blocks of 16 KiB to a save, three alternating runs. The figures are the client's CPU in µs a block. They are from the dev profile, on a machine with a load
of over 100 on 32 cores, so compare them only with each other. The earlier release was not measured.

| | 800 blocks | 8,000 blocks |
|---|---|---|
| Save, naming the whole chain | 49, 57, 60 | 59, 67, 53 |
| The same with blocks of 64 bytes | 47, 44, 44 | 56, 55, 59 |
| Save with `skipped`, as vLLM and SGLang do | 47, 42, 36 | 35, 46, 46 |
| Match | 1.1, 1.4, 1.4 | 0.7, 0.6, 0.7 |
| Load | 13.5, 14.6, 12.6 | 14.1, 12.5, 13.3 |

Naming the whole chain still costs about 75 ns for each earlier key: the caller's slice, and a check of each key's type and length. That check stays, since a bad key must raise.

## The adapters

The first guess was that vLLM's ranks would not pack, since they are interleaved. Each worker saves its own chain, so they do. It was the scheduler's lookups and prefetches that
interleaved them, and so met another run at every key. A lookup now matches the first chain, and then asks for that much of the others, which costs a second round trip
when there are several. A prefetch takes 32 chunks of each in turn.

A chunk that vLLM completes while decoding is still saved alone. Holding it back would mean keeping a finished request's blocks, since no one knows which token is the last.

## Checks

The simulator's keys each had a size of their own, so its seeds would never have packed. `--packed` gives them equal neighbours and branches, and the oracle accounts for each block.
It catches a block in two runs, a removed block that stays, a removal without witnesses and unverified blocks, each with its guard broken. The one failure that it
showed with the guards whole was its own: it sought a run's record by a first block that had died.

`bench fleet` stands tiny blocks in for large ones, and they began to pack. Neighbours there now differ in size, so that its figures stay those of records.
