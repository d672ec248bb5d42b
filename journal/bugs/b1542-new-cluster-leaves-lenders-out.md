# B1542: a new cluster left running lenders out

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After `recover --nodes-lost` on a primary, a running lender's disk stayed in the old cluster.

**Cause.** Only lent disks with no primary were told to move.

**Fix.** A primary also tells those that have mounted on it, or wait to.

**Test.** `a_primary_moves_its_lent_disks_to_a_new_cluster`.
