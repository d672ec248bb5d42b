# How does a compressed copy get its space?

**Chosen:** the client measures each chunk before it reserves, and encodes only as it sends.

The primary grants an extent before the first byte is written, so it must know the stored size first.

| Option | Verdict |
|---|---|
| Reserve the full size, and give back the rest at the commit | Not built. Every put would evict for bytes that it never writes, and leave a hole behind it |
| Encode the whole body into memory, then reserve | Not built. A save of a long prompt would hold a second copy of gigabytes |
| Plan each chunk, which gives its exact encoded length, then reserve, then encode into staging | Chosen. It reads a compressible body twice, and holds only the plans |

A buffer that changes between the two reads no longer fits its plan. That put ends as `UNAVAILABLE`, and stores nothing.

## A bug on the way

An index entry for a copy in several extents takes several slots, and is whole when their lengths add up to the copy's footprint.
At 9595fdd the footprint followed from the size. The first compressed version accepted any sum up to that. So after a crash between
the slots of one entry, its first slot passed for a whole, smaller copy. The checksums would have refused to serve it, but the node
would have reported it. Each slot now holds the blocks that compression saved, which is zero in every older entry.
