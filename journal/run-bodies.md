# The bytes of a run

A run is one object with up to 256 blocks of one size. This entry is about how those are stored and moved.

## The problem

Every block was a transfer of its own: a `Begin`, an admission, a turn, an I/O and an `End`. So 256 MB in blocks of 112 KiB took
about three times as long as in blocks of 8 MB from nodes, and four times as long from the local cache.

## What names a block

| Option | Outcome |
|---|---|
| Add a count of blocks to `Identity`, and checksum a run as one long object | Not built. `Identity` is in the log and in the local cache's names, so both formats would change. A chunk could span two users' blocks, and the client's check alone would not tell one block from the next |
| Leave `Identity` as one block's, and add `Blocks`: an object id, a block size, a first place and digests | Chosen. No stored checksum changes, and a run of one is the old layout bit for bit |

A transfer's chunks are numbered from its own first block. So neither a node's reader nor a client's download can name a chunk
past the range.

A node compares the digests as it reads the table, and verifies each chunk under the reader's digest. Without the comparison a
wrong digest would fail a checksum, and drop a sound copy. Its RAM cache is keyed by the block's digest too, since a hit there
reads no table. A reader that shares another's I/O reads for itself if that one ends in a miss. The tests of the node use readers
that check nothing, and those of the client hand it intact chunks of neighbouring blocks, so each check is tested alone.

The count of blocks took eight spare bits of the index slot. The other digests are only in the body, so they cost a node no RAM.
An I/O and a lane's read-ahead are now sized in bytes: nine blocks of 112 KiB go in one read, where four chunks did.

Wrong guess: that a `Begin` would still fit a lane's 4 KiB frame. 256 digests alone fill that. The first test on real sockets
lost its session, and the limit is now 8 KiB.

## Measurements

```sh
kvkeep bench stress block-sizes --block-size 8MB --blocks 32 --prefixes 3 --disk-size 900MB --duration 5s \
  --dir /dev/shm --node-arg=--ram-cache=0      # and with --deployed, or --local-cache-size 3GB
python benchmarks/block_sizes.py
```

One client loads each size in turn, and every byte is checked. A figure is the median time for a byte, over that in blocks of 8 MB
in the same run. The target was 1.1. The build had no LTO, and other work kept the machine's load between 15 and 65 on 32 cores.
Most rows are one run, so treat differences of 0.1 as noise.

| From | Blocks are | 8 MB | 630 KiB | 112 KiB |
|---|---|---|---|---|
| Nodes, loopback | Lone | 21.0 ms | 1.16 | 2.84 |
| | Packed | 14.4 ms | 1.10 | 1.22 |
| Nodes, TLS and bfloat16 | Packed | 14.1 ms | 1.08 | 1.26 |
| Local cache | Lone | 5.1 ms | 1.41 | 4.16 |
| | Packed, two runs | 10.8, 14.4 ms | 1.06, 1.14 | 1.48, 1.37 |
| Local cache, bfloat16 | Packed | 5.6 ms | 1.06 | 1.33 |

Copies into the caller's memory bypassed the processor's caches only for buffers of 1 MiB or more, so never for these blocks.
They now go by the size of the whole call. The table is from before that change, and its gain is unknown. It could be timed only
at a load of over 400, where three alternating runs from the local cache showed none. Other changes lay between the two builds.

| Build | 630 KiB | 112 KiB |
|---|---|---|
| Before | 1.09, 1.16, and a run whose prefetch fell short | 1.22, 1.21 |
| After | 1.45, 0.98, 1.04 | 1.43, 1.25, 1.22 |
| After, one run through Python, from nodes | 1.07 | 1.29 |
| The same, from the local cache | 1.39 | 1.63 |

Repeat all of these on an idle machine before relying on them.

## What is left

Blocks of 112 KiB miss the target. These costs remain for each block, by reading the code. The first two were [taken up later](long-prefixes.md).

- No read begins until every key is hashed and looked up, and 2,232 keys take three lookups, one after another. A local load lasts
  5 ms, so half a millisecond there is the whole allowance.
- Each chunk of 32 KiB or more is sent by a system call of its own, so these blocks take 2.3 times as many. A lane could send two
  in one.
- The RAM cache remembers a number of missed chunks that suits full ones, so it forgets short ones sooner.
