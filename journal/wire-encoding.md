# A wire encoding that can grow

**Problem.** Borsh has no tags or lengths, so any change to a message took a new wire version, and the handshake demanded equal
versions. Every upgrade stopped all workers and servers together.

## Options

One message of 16 reservations (three ids, three numbers and a flag each, in nested structs), built with thin LTO. Times are
nanoseconds a reservation, as the range of three alternated runs, each the best of 200 batches. All five take 67 to 72 bytes.
The benchmark was a scratch program, and is not kept.

| Encoding | Write | Read | Against it |
|---|---|---|---|
| Borsh | 4 to 5 | 8 to 10 | It can't grow |
| **MessagePack by `rmp`, with our own derive** | 12 to 21 | 38 to 49 | The derive and its trait are ours to keep |
| `minicbor` | 18 to 27 | 72 to 104 | Its licence is not in `deny.toml`. Every field needs a number |
| `bilrost` | 25 to 47 | 31 to 50 | Enums and newtypes would need reshaping. A missing field silently takes its default |
| `prost` | 56 to 58 | 118 to 120 | The same, and each id is an allocation |

We found no way in the three derives to mark a field that an older reader must not skip. Ours has one, and it also gives each
type's shape as a constant. The fuzzer makes messages from the shapes, and a recursive message does not compile.

## Decisions

- **A recorded schema, not sample frames.** Old samples still decode after a number is widened or two like fields are swapped.
  `tools/compat/released.txt` shows both. It also objects to a rename, which is mended by editing that line.
- **Only a new kind of notice is ignored.** Dropping every unreadable frame is simpler, but a dropped `Purged` or `IndexUnreadable`
  could give a wrong answer or lose records. A known message that can't be read ends the connection, which every part survives.
- **An unknown answer spoils its whole reply.** One `Found` can stand for many keys, so those after it could go to the wrong keys.
- **A mistake.** At first an unknown tag followed by noise passed for a notice. A frame must now be exactly one well-formed value.

## Cost to the primary

eb1da7d0 over its parent, in the primary's CPU time a key, from `bench fleet --records 100000 --ballast 300000 --nodes 4 --disks 4
--clients 50 --load 0.25 --duration 4s --only steady,lookups,ballast`. Each pair ran at the same time, not alternately, on a
heavily overloaded machine. No run had wrong bytes.

| Traffic | Four pairs | Median |
|---|---|---|
| Puts of prefixes, flat out (9 to 14 µs a key) | 1.06, 0.99, 1.02, 0.99 | 1.01 |
| Lookups of prefixes, flat out (0.4 to 0.5 µs) | 0.95, 1.11, 0.96, 0.98 | 0.97 |
| Lone puts | 1.01, 1.03, 1.04, 1.06 | 1.03 |
| Lone puts and lookups | 0.98, 1.07, 0.96, 1.02 | 1.00 |
| Steady mixed traffic, for each put | 1.09, 1.80, 1.06, 0.86 | 1.08 |

The noise is larger than the limit of 5%, so this does not prove that it is met. Repeat it on an idle machine. Nothing has been
tuned. Reading every number through `i128` is the first thing to try.

[On an idle machine](figures-of-0.4.0.md#the-wires-encoding) puts cost the same as before, and lookups 3 to 6% more.
