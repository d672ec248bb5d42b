# One put evicted many times its size, and a long save its own middle

**Found by.** Independent tests with a recorder of requests, of leads and of stress (all model-run).

**How it showed.** A one-byte put near a quota evicted 330 times its size. A 2 MB put among small holes evicted 8 times its size.
A chain of half the cache was wholly `SAVED`, and only a sixth of it loaded.

**Cause.** A quota won back all of its headroom at once. A window of a disk took every record that it touched, and was far
narrower than they were. A chain kept to its stripe, however small those nodes. Eviction looked only 512 blocks ahead for the end
that a save was adding to, and a save's last commits evicted from the chain that they had finished.

**Fix.** A quota wins back headroom in step with commits. Windows are at least four mean records wide. A chain spreads to more
nodes once it would take a quarter of its own. Eviction follows a chain to its end, up to 16,384 blocks, and passes once over any chain that
has just gained a block.

**Tests.** `a_small_put_near_a_quota_evicts_no_larger_object_until_its_like_have_paid_for_it`,
`a_put_among_small_holes_evicts_at_most_twice_its_size`, `a_long_chain_on_many_small_disks_keeps_its_middle`.

**Cost.** Such a chain is exposed to the loss of more nodes. Choosing a victim in a chain of over 512 blocks takes longer.

**Among small holes.** A put that fitted in no 64 holes still evicted its size on a disk that was half empty. No allocator can avoid such holes, since it can't know
which objects will be removed. While the disks have room, the primary now has the emptiest disk copy objects out of its emptiest windows, 256 at a time, and a new
log entry, `MoveCopy`, swaps each for its old copy. If a round moves nothing, puts evict as before for 10 s.

The tests are `large_puts_among_small_holes_evict_nothing_until_the_disk_is_full`, `a_large_put_evicts_if_its_node_moves_nothing` and
`a_large_put_among_small_holes_moves_objects_and_evicts_none`. Such a put waits: 2 MB among objects of 8 KB took 0.1 to 1.8 s in a debug build on a loaded machine, so one
with a short deadline may time out. The moves are written to the disk, count toward its write budget and `copied`, and run on one disk at a time.

**Guessed wrongly.** A wider stripe alone did not cure long saves. The first test of a long chain passed with no fix, because its keys were small numbers, which the
policy took for evicted blocks that had returned. With random keys it loses 160 of 1,024 blocks without the fix.

**What was left.** With 6 or 7% of a disk free, a put of 2 MB still evicted its size in 3 runs of 8. The window with the least to move could be one that an earlier large put filled. That object
fitted in no holes either, so the disk gave up joining. Windows now hold only objects that can be moved (`a_large_put_is_not_given_the_windows_of_an_earlier_one_that_cannot_be_moved`). The first guess was
that the moves under way made the disk look full.
