# B1573: a lender that reached no node could keep nothing

**Found by** an independent test of [B1102](b1102-keeps-on-lent-disks-in-a-failover.md)'s fix (model-run). It was never released.

**How it showed.** Every save with `keep` was `UNAVAILABLE`, while the worker's own disk was empty.

**Cause.** Such a save waited for any node that the primary could hear.

**Fix.** It does not wait for a node that is up, and that its writer has reported as out of reach. The call's own failed writes are not enough, since a restart causes those.

**Test.** `a_lender_keeps_on_its_own_disk_only_if_it_can_reach_none_of_the_nodes_that_are_up`.

**Cost.** None.
