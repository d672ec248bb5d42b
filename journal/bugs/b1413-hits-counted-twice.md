# B1413: a key space's hit rate counted each hit twice

**Found by** an independent test of the manual (model-run).

**How it showed.** Half of the blocks hit, and the key space showed 66.7%.

**Cause.** The client counted what a match found, and then what the load's own `locate_prefix` found.

**Fix.** Only lookups that are no use of the objects count as matches. That already held for `load_prefix`.

**Test.** `test_a_hit_counts_once_although_its_load_looks_it_up_again`.

**Cost.** A program that names a key space and only loads, with no match first, shows no hit rate for it.
