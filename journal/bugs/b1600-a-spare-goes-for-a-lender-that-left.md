# B1600: a node's spare was dropped for a lender that had just left

**Found by** an independent test of this round's fixes (model-run).

**How it showed.** Under puts, 20 of 20 hot objects went within the lender's lease, and none was counted as evicted.

**Cause.** The fix of B1109 asked only the log, which takes a silent disk for in service.

**Fix.** The lent original must be one that lookups name.

**Test.** `a_nodes_spare_is_not_dropped_for_a_lender_that_has_just_left`.

**Cost.** None.
