# Do ranges, parts, streams and extra copies keep the promises?

This entry is model-written, by a tester who wrote none of that code. All runs were on one busy machine, with three masters and four nodes as processes unless it says otherwise.

**Found:** no wrong byte and no old value. Extra copies cost objects in three ways. All are fixed.

## Large blocks

Two writers removed keys and put them again with other bytes and sizes: mostly 4 to 64 MiB, and runs of 24 packed blocks. The bytes were random, bfloat16 or mixed, with one or two copies.
Four readers used gets, loads, held locations and streams, some with deadlines of milliseconds, through two local caches and their peers. Every few seconds a node or the primary was killed or frozen.
A hit had to be a value that was live during its call. Any other buffer had to hold only its marker and bytes of one such value.

| Disks | Encrypted | Blocks asked for by prefix | Hits, with gets | Buffers left in part | Wrong or old |
|---|---|---|---|---|---|
| 80 MiB, 60 s | No | 5,316 | 3,250 | 327 | 0 |
| 80 MiB, 70 s | Yes | 5,883 | 3,565 | 608 | 0 |
| 200 MiB, 60 s | Yes | 5,457 | 3,817 | 408 | 0 |

Only the first of them evicted enough to end with objects gone. Reading the node's parts, seams and pins, and the client's pieces and gates, showed no hole in fencing.

## Held streams

36 cases crossed a remove, a replacement, a purge or an expiry with an idle or busy stream, with and without a local cache. An idle stream, the client's own remove and a purge gave no old value.
A stream that goes on reading gives the value of its lookup, as the manual says. It does so even after its own client's put of that key was `SAVED`, if another client made the remove.
So promise 1 holds only because the stream counts as one call. An object with `ttl=1` was still a hit for any get after 1.3 s in some cases.

## Extra copies

Four tenants filled the disks to 97%, while nodes were killed, frozen and forgotten, and the primary was killed. No kept or pinned object went but with a forgotten disk, and no removed value came back.

| Finding | Evidence | State |
|---|---|---|
| A put of over 64 times the mean object evicted windows beside extras | Three puts of 16 MiB cost 108 to 208 of 2,000 objects, with over 30 MiB of extras left | Fixed: it drops extras first, if they would do |
| Extras were taken from the room that quotas divide, so an idle tenant near its quota looked over its share | With quotas of 494 of 497 MiB it lost 3 and 4 blocks, and none with extras off. A story lost 16 objects on six seeds | Fixed: 3 on those seeds |
| It still pays where it has more than its part of one disk | Those 3, on one seed. A small tenant's put evicted on a disk with no extras, while the others had 10 MB of them | B2500. A disk on which an idle tenant would pay is tried last while others have extras, and evicts nothing ahead of need |

Both fixes were checked by the master's stories and 14 of the simulator's 121 tests, and not again on processes. Leaving extras out of a tenant's part of a disk changed nothing in the story by itself.

Two tries at B2500 failed. Taking the margin first from tenants that had saved in the last minute changed nothing. Beginning a put's search at a disk whose extras would do lost 5 in place of 3.
Sheltering every idle tenant, as while a node is away, ended it but declined the puts that needed a small host which one such tenant filled. The fix that stayed loses none on all twelve of the story's patterns, six of which it had not seen.

Also seen: with extras, `status` shows a compression of up to 1.25 for tenants whose bytes are random.

## Wrong turns

- The first runs used an old build of the servers, which showed when no extra was ever made. They are not counted.
- `kvkeep up` hides `KVKEEP_` variables from its servers, so only the last runs had a lease short enough for a node to go dormant. Of those with quotas, none had extras.
- A tenant that saved in the last minute is not idle, and one without a quota may evict any other. Both first looked like losses.
