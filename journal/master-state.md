# The master's state

## The problem

Sixty million records in 128 bytes each, with no pause over 50 ms for a snapshot, a rebuild or a forgotten disk. A hash
map of structs, at about 200 bytes a record and with one rehash of everything, fails both on paper.

## Choices

| Question | Options | Choice |
|---|---|---|
| Frozen views | fork; a persistent map; copy-on-write pages | Pages of 512 records, each owned by one namespace. One mechanism serves snapshots, `dump`, rebuilds and report merges. Fork does not mix with threads, and a persistent map doubles the bytes. |
| The index | one table; sharded `hashbrown` of slots; sharded linear probing | 1,024 shards of 8-byte words that keep 32 bits of hash, so that growing reads no record and a batch can overlap its cache misses. |
| Records in offset order | a B-tree for each namespace, about 14 bytes an extent; a sort at each rebuild | The sort, on another thread: 9.5 ms for 150,000 extents. |
| Refusing an overlap at apply | that B-tree; merged runs of used ranges | Merged runs. A full disk is a few of them. They can't allocate, so the free map still has only one source. |

The first three were settled by arithmetic, not by building both sides. Copying on write was later replaced
(`master-speed.md`).

## Holes closed in the protocol

- **A resent removal** could remove a later put of its key. A removal now asks what the key holds, and names that object.
- **A put whose commit was resent and not found** may have been stored and then removed. It ends `UNAVAILABLE` and does not
  start over, or the removed value would come back.
- **A deposed primary's refusal of a mount** would stop a healthy node for good, so mounts wait for the quorum check.
- **An epoch number does not show lost history**: the log that survives reuses the lost numbers. Each epoch has a random
  reign, and nodes keep the latest log position that they were told. A primary that lacks that mark can't open the disk.
- **A drop that follows from a report** names the mount that reported. A later instance may have the copy after all.
- **Two drops of surplus copies** could each be right alone and take the last copy together. The state machine refuses one
  that would leave fewer than were asked for.

## Left open

A primary that reaches its standbys but no node stays primary, and every key is `UNAVAILABLE` until the link heals or an
operator runs `kvkeep handover`. Stepping down on silence would also fire whenever every node is stopped on purpose.
