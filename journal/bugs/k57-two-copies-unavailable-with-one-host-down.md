# K57: objects with two copies were unavailable with one host down

Fixed in 0.6.0. **Found by** two [audits](../audit.md) of clients' records (model-run), which did not trace it.

**Cause.** Those records were not gone over again, but two ways to the same state were found. A [large put](b150-put-with-copies-evicts-thrice.md) was one, and is fixed.
The other is a lender, which evicts its own copy alone. That is made again only in free room, so in a full cache most of a lender's older objects have one copy. `status` lists `copies_short`.

**What was tried.** That repair was allowed to evict a byte for each byte that puts commit. In a story, a lender saved 2,000 objects beside three nodes of 200 blocks:

| | With two copies | With one | Repairs |
|---|---|---|---|
| As it is | 64 | 509 | 360 |
| The attempt | 316 | 0 | 1,939 |

It works, but it turns 257 hits into misses to protect about 170 against one node's fault, and nearly every put is written once more. It also fails `a_full_cache_evicts_nothing_for_the_repair_of_an_evicted_copy`,
and is much like the first fix of [B145](b145-evicted-lent-copy-not-repaired.md), which was undone. So it was left out. Pinned and kept objects are repaired on full disks too.

## How it ended

A put of several copies keeps to the nodes if they have the hosts. Otherwise a lent disk's eviction takes the whole object. In the script's scene the cache then holds 227 objects with two copies, where it held about 450, most with one. See the [reserve](../reserve.md).

**Test.** `no_flood_of_a_lenders_puts_leaves_an_object_a_copy_short`.
