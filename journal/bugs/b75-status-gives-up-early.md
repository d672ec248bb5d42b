# B75: `status` gave up before a new process could find its cluster

**Found by** an independent test of the masters' fixes (model-run). It came with the fixes of B1 and B32, and was never released.

**How it showed.** Beside a frozen master, `status` said that no master could be reached. Cut off from a serving primary, it said that there was none.

**Cause.** Its timeout of 1 s ends before a process has settled on a cluster without a majority, or has gone through a standby.

**Fix.** A new process waits up to 2 s for any master, and up to 4 s for a primary that a standby names.

**Test.** `the_status_names_a_dead_master_beside_a_frozen_one`.

**Cost.** With no master up, `status` takes 2 s.

**The second fix.** If the addresses that answered were no majority, and a frozen member was given by another name than it advertises, a new client waited 6 s. Names are now resolved before they
are compared (`one_removed_master_or_other_names_for_the_members_stop_no_start`, `masters_that_are_down_are_known_as_members_by_their_other_names`). An address that resolves to no member is still given
its 6 s, since it may be the only one that leads to the right cluster.
