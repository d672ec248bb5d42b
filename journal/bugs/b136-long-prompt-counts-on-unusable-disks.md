# A long prompt counted on disks that it could not use

**Found by.** An independent test of the core (model-run).

**How it showed.** A worker that lent a small disk saved 120 blocks beside empty nodes, and 7 could be loaded. Beside a departed lender's
disk, 6 of 240 could.

**Cause.** A chain was declined only past 90% of all the nodes' disks and the tenant's lent ones, dormant or not. But a lender's blocks went
only to its own disk, and other clients' only to the nodes. There the chain evicted its head as a last resort.

**Fix.** Only the disks that the save can use count. Blocks past 90% of the writer's own disk go to the others.

**Test.** `a_chain_that_outgrows_its_writers_own_disk_goes_on_at_the_nodes`, `a_chain_counts_on_no_disk_that_it_cannot_use`.

**Cost.** While a node is dormant, the longest prompts are declined sooner. A lender's blocks past that depth are not local, even if the
head lies elsewhere.
