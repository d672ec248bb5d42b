# Do renewals, purges of key spaces and reloads of drives keep the promises?

A model that wrote none of that code ran these tests, and wrote this entry. All were on one busy machine, with dev builds, three masters a group, and nodes as processes.

**Found:** no wrong byte, no purged or expired value that came back, and no lost object. A mistyped path in a reload closed a serving disk ([B2700](bugs/b2700-a-mistyped-path-closed-a-disk.md)), which is fixed.

## Renewals

76 cases ran at once with a `ttl` of 14 s. Each had a chain of eight blocks, packed or of 128 KiB, with one or two copies. Its two halves were saved by plain or renewing clients, in all four ways.
It was used by loads, asyncio, the queue, streams, held prefixes, gets, saves, saves with `keep`, or saves that left its keys out. Two local caches served the clients and each other.
Every five seconds the primary was killed or frozen, a node was killed, or all masters took snapshots and were killed. A plain client with no local cache watched each block.

| Run | Blocks loaded and checked | Hits past the first `ttl`, renewed | Latest hit of a plain `ttl` | Renewed blocks lost | Chains that expired once left |
|---|---|---|---|---|---|
| 1 | 17,180 | 7,929 | 0.88 s late | 0 | 16 of 16 |
| 2 | 20,968 | 8,798 | 4.6 s late, see below | 0 | 18 of 18 |
| 3 | 17,515 | 7,386 | 0.94 s late | 0 | 18 of 18 |

The manual allows a second. The late block of run 2 was saved again during the faults, and that run's one such save was `SAVED`. A put replaces an object whose disks are offline, so this is a new object with a new `ttl`.
Run 3 leaves such keys out. In run 1, a mistake in the script ended the eight cases with held prefixes.

A `keep` past a plain `ttl` anywhere in the chain was declined. On renewable chains it was granted, except while a disk was offline. In C, a renewing client's last hit came after 14 s for a plain block, and after 59 s, the loop's end, for its own.

## Purges

Two groups of three nodes served two tenants, with local caches, peers and extras. Both tenants had a key space of the purged name. Two writers saved into the purged one throughout, some with keeps, pins or two copies.
Each purge met a killed or frozen primary, a killed or frozen node, or a restart of a group's masters from snapshots.

| Run | Purges | Hits | Misses | Purged hits, or misses of others | Purged chains found in files | Other chains found in files |
|---|---|---|---|---|---|---|
| 1 | 15 | 57,056 | 22,496 | 0 | 0 of 2,752 | 446 of 446 |
| 2 | 15 | 55,528 | 22,056 | 0 | 0 of 2,654 | 441 of 441 |

A second script saved the same keys with new bytes after each purge. Its purges met extras being made, a repair, a drain, a worker that had closed, and a disk that then went back to a backup or a clone.
A failover followed each. All 60 keys missed for three clients, and all 60 of the other key space hit. A restored disk's old id stayed listed as `purge_unfinished`, since nobody forgot it.

## Eviction after new weights, and extras

Two tenants' quotas took 99% and then 99.8% of the disks. Both moved to new weights, and one stayed idle while the other wrote over twice its quota, through a failover and a node's restart.
The first 1,000 new blocks all stayed, at the cost of old ones. Of the old, the 80 kept, the 80 pinned and the 40 before a kept block of the new key space stayed, and no other. The idle tenant lost none of 556 and of 572, beside 6 MiB of extras.

With 2,000 objects and 47 MiB of extras on 249 MiB of disks, four puts of 16 MiB left 19 MiB of extras and all 2,000 objects.

## Drives

One node's three disks were under four readers and a writer.

| Reload | Outcome |
|---|---|
| A file that is empty, missing or cut short, or has an empty list, a blank entry or an unknown key | Nothing changed |
| CRLF and a BOM, a path twice, or the same size given anew | Nothing changed |
| Six times: drain, drop, forget, add. Once with a failover | Every get hit |
| A mistyped name, size or folder | B2700. With the fix every get hit, and no file was made |
| A full disk dropped and listed again ten times, 0.3 s apart | All 1,032 objects hit afterwards |
| Five times: drain, and swap in one reload, with the primary killed or frozen, or the node frozen | Each swap was taken up |

Two runs ended two objects short. The cluster's only other disk had 1 MiB, and took all puts while this node served none. It probably evicted them, which was not confirmed: with 16 MiB there, the swaps ended with all 392 objects.

**Not tried:** a real mount or block device, a drive that hangs during a reload, and renewals through an engine.
