# Overwriting purged bytes

**Chosen:** a purge writes zeros over every written block of free space, and over a local cache's file.

## The problem

An operator's test (model-run) purged a tenant, unmounted the drive and searched its image. All 80 samples were still there, on ext4 and on XFS, though the disk file read as zeros.
The node asked for `FALLOC_FL_ZERO_RANGE`, which both file systems carry out by marking extents as unwritten. Every earlier test had read the file, and none the drive.
The local cache had the same fault, since it only cut its file.

## Options

| Option | Outcome |
|---|---|
| Write zeros over all free space | It would write 8 TB for each purge of an empty drive. Not built |
| Read all free space, and overwrite what is not zero | tmpfs already did that. On an empty drive it reads terabytes of zeros |
| The same, skipping holes with `SEEK_DATA` | Not built. The call has no upper bound, so each step of a walk would pass over the rest of an empty file again |
| **The same, skipping unwritten extents with `FIEMAP`** | It asks only about the step's range. A block device still zeroes by itself, which left no sample |
| Overwrite only what the tenant has written | Not built. The index forgets whose bytes lay in a freed range, so that needs a map for each tenant which survives a restart. One mistake in it is a leak |

So a purge still costs all the used free space, and not only the tenant's. A job that purges at every step pays for what other tenants have freed since the last one.

A step of the erasure fell from 64 to 16 MiB, since puts wait behind it and it is now real I/O. By arithmetic, 64 MiB would take a drive of 100 MB/s over the second after which it counts as stalled.
For the same reason `kvkeep purge` no longer gives up at its timeout while a disk is erasing.

## What is left

- Bytes that an earlier release purged lie in extents that read as zeros, so no later purge finds them. The same holds for a write whose extent a power cut left unwritten.
- A local cache that shrinks cuts its file without overwriting the rest.
- Flash keeps old pages beneath any overwrite. Only encryption covers that.

The two tests in `operations/erasure.rs` search the drive's image. Both failed before the change.

## Commands that evict much

`kvkeep quota acme 20` emptied a tenant, the purge of a mistyped name reported success, and draining one of three full nodes evicted 31% of the cache without a word.
Now a quota or a drain says what it evicts, and needs `--force` above a tenth. A tenth of the tenant's bytes catches a lost unit. A tenth of the cache lets a fleet retire a full node without the flag.
A purge can't simply refuse a tenant that is not listed: one whose only put was abandoned has bytes on a disk and no record. So that takes `--force` too.
