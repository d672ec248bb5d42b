# What the master's tuning earned

**Chosen:** keep a piece only if it earns 5%, and keep threads out of the core whatever they earn. The master's logic is plainer for
it, and at first took half of version 0.1.0's puts a second. [A second pass](#a-second-pass) won that back, without a thread.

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

## A second pass

By function the profile was flat. We charged each sample to the innermost line of our own code instead, allocations included, and five groups of
lines stood out. The shares are of the core thread in `bench fleet --only ballast`, at 20 million records.

| Cost | Before | Change, in `7fdcdfa` | After |
|---|---|---|---|
| Sampling for victims: 16 looks for each, of two cache misses | 14% | One sample of 128 gives up to 16 victims, and is kept between calls | 7% |
| A map entry for each block of a growing chain | 8% | An entry only where a request or a commit ends | Under 3% |
| Two allocations for each grant, freed on another thread | 6% | Grants and extents are held inline | None |
| Two BLAKE3 compressions for each seal | 5% | SipHash-2-4 with a 128-bit tag | 2% |
| Finding each hit's key again, for the policy (under reads) | 6% | Lookups pass on the slots that they found. A stale one costs only a wrong hint | None |

Side by side on one busy machine, the old build took 102,000 evicting puts a second and the new one 142,000. Later, one after the other at 6 million
records, version 0.1.0 took 185,000 from its own stand-in clients without TLS, and the new build 170,000. That machine's rates vary by a third from minute to minute. On an idle one the medians of three were 219,000 and 236,000.

Keeping a sample costs hits on a small cache. On the public trace at 2%, as the mean of eight seeds: 15.99% before, 15.89 with a victim for each 128
blocks of the cache, and 15.95 with one for each 512, which was chosen.

What is left is a cache miss or two in each of some forty places, none over 4%. A lone put costs about three times a block of a prefix, as each visits a cold disk's
trees and brings two requests of its own. Version 0.1.0 held the peak in lone keys at 60 million records, and this one only at fewer. [One master group](one-master-group.md#why-there-is-still-one-group) has
the designs that would.

Wrong guesses:

- That the first run of the new build, no faster than the old one's an hour before, showed no gain. The host had slowed.
- That reading ahead for all of a turn's hits at once would do. With thousands, each address translation was gone again by the time it was used.
- Twice, that counting fewer reservations against the record limit would keep an overload from emptying a small cache. It let the records run past the
  limit. Bounding the reservations does both.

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
