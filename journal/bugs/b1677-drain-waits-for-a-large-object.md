# B1677: a drain waited for ever for an object that fitted nowhere

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One object of 30 MiB held up the drain of the only disk that was larger than 16 MiB.

**Cause.** A move made room by evicting others, and had no answer to an object that no eviction could make fit.

**Fix.** Such an object is evicted, unless it is pinned or a disk that is away could hold it.

**Test.** `a_drain_evicts_an_unpinned_object_once_no_disk_is_left_that_could_hold_it`.

**Cost.** A larger disk must be added before the drain, and not during it.
