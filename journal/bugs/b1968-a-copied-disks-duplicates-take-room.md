# B1968: a copied disk's duplicates cost a tenant objects within its quota

**Found by** an independent test of the fix of B1765 (model-run), which caused it.

**How it showed.** A copy of a disk file ran beside its original. With quotas that fitted, one tenant lost 139 of 500 objects to another's puts. The two also held 1,401 records under a limit of 1,000.

**Cause.** Both disks keep the objects that they share, so that either can be retired. Eviction took those like any others, oldest first on each disk, and so often took both copies of an object.

**Fix.** The primary lists such twins when a disk opens. A disk that needs room drops its twins before it evicts. A node that has none has the original drop some, and so does the record limit.
Nothing is dropped until then, so B1765 stays fixed in a cache with room.

**What was guessed wrongly.** At first only the two disks dropped twins for their own sake, and for the others only bytes counted. A story with prompts then lost 8 objects, since a stripe would not leave a full node.
The simulator lost about 35 on every seed, since its disks run out of index slots first.

**Tests.** `what_a_disk_shares_with_its_copy_goes_before_any_object`, `at_the_record_limit_an_original_gives_up_what_it_shares_with_its_copy`, and the simulator's `walls`, which catches the old behaviour on 20 of 20 seeds.

**Cost.** In a full cache, forgetting one of the two without a drain now loses the objects whose other twin has gone. So pinned and kept objects keep both twins
(`a_kept_object_stays_on_a_disk_and_its_copy_until_the_keep_ends`), and both count toward their tenant's share. The primary holds two entries for each shared object while both files run.
