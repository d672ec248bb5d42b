# Keeps: a lifetime that a save is promised

## The problem

Providers sell caching for 5 minutes to 24 hours. A [pin](pins.md) can't back that: a block that does not fit is saved without one and still says `SAVED`, and a shrinking bound ends pins.

## The rule

The client saves as usual, and then asks the primary to keep the whole chain. The primary logs an end for each of its objects, waits for the log, and
answers from what was applied. So no race with an eviction, a removal or a failover can make the answer false.

The options that were not chosen were weighed by reading, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| When is it promised? | In one request after the save. That costs a round of the log, and a declined block has been written | At the reserve, as a pin is. A tail commits before its head, and `EXISTS` is said before either, so each answer would rest on promises about other blocks |
| What holds a head? | Its own end. Ends are rounded up to a 32nd of the lifetime, so a shared head is logged only that often | The pins' links. A pin follows one block, so a key under two heads, or a dead block that was saved again inside a kept run, would not be covered |
| Does a load extend it? | No | As for a pin. Five-minute keeps would then hold the bound for 30 minutes |
| A bound is passed | Nothing under it is extended | Extending what is kept already, which could hold up a drain or a quota for ever |
| Another put has a block | Wait for it | `BUSY`, which would decline all but one of the prompts that share a new head |
| A put replaces a kept block whose disk is away | It takes the keep over, in the entry of its save | Ending the keep, which one reboot and one engine would then do. Refusing the put, which leaves a dead disk's prompts missing for days |
| In Rust | `with_keep` | A field of `PutOptions`, which would break the documented way to write one |

A block could be evicted between its commit and its keep, and is then declined. With six writers turning a 96 MiB cluster over four times a second,
none of 3,000 prompts was, and all were whole afterwards. That was at 5ad1bb6c.

## Which clock?

| Design | What the simulator said |
|---|---|
| The cluster's time, less all that it gains on the wall clocks (83652c95) | Seed 124: one wall clock was wrong for a second, and keeps of 8 s or less were prolonged by five days |
| The same, with a corrected lead counting a minute at most (4903065d) | Seed 10193: a primary's steady clock jumped just as another master's wall clock became the median, which hid the jump. A keep ended 1.3 s early |
| Count the cluster's seconds that are logged one by one (never committed) | Each jump of under 2 s gained up to a second. Seed 0 failed unless a margin hid it |
| **The primary adds up the gaps between its rounds, leaves out any over 250 ms, and logs each second** | No violation in 4,000 seeds, with no excuse for any wrong clock |

The last is also the least code, and reads no wall clock. Time without a primary is added to every keep. A steady clock that runs fast without
jumping is allowed one part in 1,024, and past that it would shorten keeps.

## What it costs

`benchmarks/keep.py --dir /dev/shm`, with three masters, three nodes and blocks of 4 KiB. Each figure is a median of 15 calls in milliseconds, from three runs.
The two ways took turns on a machine with a load of about 100 on 32 cores, so only the differences mean much.

| Save | Without `keep` | With it | Worst call without, and with |
|---|---|---|---|
| 8 new blocks | 3.6, 3.3, 3.2 | 5.3, 4.0, 4.9 | 14, 14 |
| Their last again, to extend | 1.4, 1.1, 1.1 | 2.7, 2.3, 2.6 | 3, 6 |
| 8,000 new blocks | 64, 84, 87 | 64, 85, 84 | 124, 107 |
| 8 more after those | 4.7, 6.6, 4.8 | 8.7, 10.9, 11.0 | 11, 21 |
| Their last again, to extend | 2.0, 1.9, 1.9 | 6.0, 7.3, 7.3 | 5, 14 |

At first the primary probed for every key, before and after the log. The last row's extra was then 12 to 14 ms. Walking the chain run by run, as a lookup does, left 4 to 5 ms.
Those two builds ran 20 minutes apart. What is left was not profiled. It includes hashing and sending all 8,000 keys, which a plain save skips.

## How it is checked

The simulator's oracle (`--keeps`) knows only what clients were told and the true time. Each promised block must have a pin after every log entry, and every keep must end.
It fails on its first seed if the client asks only for its own blocks, or if a clock's jump counts. The 4,000 seeds made 331,000 promises, and 12,700 puts took a keep over.
The primary's fuzzer checks the same, and found [B710](bugs/b710-lowered-quota-stops-a-kept-objects-repair.md).

## What is left

- Tenants without quotas share one bound, and the first to ask takes it.
- A lending worker's keeps [go to the nodes first](bugs/b764-a-lenders-keeps.md). Those that lie on its own disk leave with it unless they have a second copy.
- A kept object costs a master what a pin does, and one thread still loads them at a start. Nobody has measured a fleet in which most saves keep.
