# Disks of over 16 TiB

**Chosen:** blocks stay 4 KiB, and their numbers grow. A disk may have 64 TiB, and has an index slot for each MiB, up to 33 million.

## The problem

Block numbers had 32 bits, so a node used 17.6 TB of a drive of 30.72 TB. Its 7.9 million slots would also have been too few for the 11 million runs of 24 blocks of 112 KiB that fill it.

| Option | Outcome |
|---|---|
| Larger blocks on large disks | Not built. A footprint would depend on its disk, and the copies of an object must agree on one |
| Several namespaces in one file | Not built. Each has its own fence, report and lease, and they would fail together |
| An allocator of zones of 32 bits | Not built. It keeps the trees' pages small, and adds a second level to every call |
| **Wider numbers** | One rule. The allocator's pages are twice as large. What that costs a put has not been measured |

A slot keeps its 128 bytes. An extent's count of blocks needs 19 of its 32 bits, so its top byte now holds the offset's high bits, and older files read as they are.
The eviction policy had 24 bits for a record's place in its disk's queue. Entries that are in no list need no place, so their states are now told by one reserved place, which frees a 25th bit.

## The result

`kvkeep bench restart --disk-size 30.72TB --objects 10620000 --block-size 2688KiB --stored 100 --aged 0 --masters 1 --dir /dev/shm` filled 95.3% of a sparse file with no eviction,
and kept every object through three restarts. Its objects are lone, and have the footprint of a run of 24 blocks of 112 KiB. A test fills 95% of 64 TB with large objects.
