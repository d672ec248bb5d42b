# One put evicted many times its size, and a long save its own middle

**Found by.** Independent tests with a recorder of requests, of leads and of stress (all model-run).

**How it showed.** A one-byte put near a quota evicted 330 times its size. A 2 MB put among small holes evicted 8 times its size.
A chain of half the cache was wholly `SAVED`, and only a sixth of it loaded.

**Cause.** A quota won back all of its headroom at once. A window of a disk took every record that it touched, and was far
narrower than they were. A chain kept to its stripe, however small those nodes.

**Fix.** A quota wins back headroom in step with commits. Windows are at least four mean records wide. A chain spreads to more
nodes once it would take a quarter of its own.

**Tests.** `a_small_put_near_a_quota_evicts_no_larger_object_until_its_like_have_paid_for_it`,
`a_put_among_small_holes_evicts_at_most_twice_its_size`, `a_long_chain_on_many_small_disks_keeps_its_middle`.

**Cost.** Such a chain is exposed to the loss of more nodes.

**Left, or guessed wrongly.** A put that fits in no 64 holes still evicts on a disk that is half empty. Ending that takes moving
objects within a disk, or declining every large put there.

A wider stripe did not cure long saves, and the test of a long chain passes without it. With real processes, two of three chains of
1,024 blocks on 30 small disks still lost 10 and 85 blocks, and one of those could load only its first. The likely cause is that only
the 512 blocks behind a growing end are spared.
