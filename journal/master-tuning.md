# What the master's tuning earned

**Chosen:** keep a piece only if it earns 5%, and keep threads out of the core whatever they earn. The master's logic is plainer for
it, and **takes fewer puts a second than version 0.1.0 did**.

## Prefetches

`kvkeep bench policy --puts 20000000` times a put and its eviction in a whole master. Runs on the shared machine differed by more than
most pieces earn. So a trial build of `faa1ead` switched each off in turn within one process, every 15,000 puts, 60 times round. The two
slots with nothing off differed by 2% and 0.1%.

| Without prefetching | Chains of 32 | Lone puts | Kept |
|---|---|---|---|
| (All on) | 3.9 µs | 12.4 µs | |
| The index, before a batch of commands | +10% | +5% | Yes |
| The occupied ranges | +10% | +18% | Yes |
| The free map, before releases | +6% | +11% | Yes |
| Its index by length alone | +4% | +3% | No |
| Reservations | +6% | +1% | Yes |
| Victims' records | +1% | +2% | No |
| The index, before a reserve | +4% | 0 | Yes: lookups run the same code, and were not timed |
| Both trees | +16% | +29% | |
| All before a batch of commands, and the index before a reserve | +39% | +41% | |

The hand-written tree stays for the row of both trees: a `BTreeMap` can't be searched ahead. It was not timed against one. Earlier,
writing in sequence and reading ahead for takes each earned under 5% on full disks (`7f5cd13`), and prefetching rows under 1% (`1d4806a`).

## Threads

These went together, in `a20ed8c`, `a731791` and `2277dd8`. **There are no figures for each alone**, beyond those from when they
were added, in [master speed](master-speed.md) and [master I/O](master-io.md).

| Piece | Why it went | Its work is now |
|---|---|---|
| Helper threads for lookups, shards of sockets, prebuilt frames | Lookups no longer reach the core thread | On a plain runtime |
| The load detector, and the hint to the scheduler | One rule gathers a batch for 0.5 ms | |
| The policy's thread, its notes and its stock of victims | The core blocked on it, and it doubled the policy's interface | About 30% of the core thread in a flood of puts |
| The thread for seals | A hand-off for each grant | 5% of it |

The rest of a put is flat: a quarter to grant it, and a third to apply it and its eviction, with no function over 5%. So 400,000 puts a second
needs [several groups](one-master-group.md), or one record for a chain. Neither was built.

## Stalls at 200 million records

Version 0.1.0 stalled for 177 and 299 ms. The index's 1,024 shards filled at one pace, so all grew within a second. Each now has sizes of
its own. One master was then taken to 200 million records with no I/O, and every turn over 25 ms logged. Two causes were left:

| Cause | Turns, ms | Who waits |
|---|---|---|
| Freezing the records for a snapshot, on one thread where the server uses up to eight | 32 to 143 | Puts |
| The first evictions, probably as they touch the table of ghosts | 25 to 43 | Puts and lookups |

## The `unsafe` that is left

The masters have two pieces: rows that a view reads while others are written (`core/catalog/src/rows.rs`), and the prefetch instruction.
Miri was not available. The tests of those crates, and of the codec, client, node, connections and local cache, pass under AddressSanitizer,
which checks neither aliasing nor races:

```sh
RUSTFLAGS=-Zsanitizer=address cargo +nightly test --target x86_64-unknown-linux-gnu --lib --tests -p kvkeep-catalog
```
