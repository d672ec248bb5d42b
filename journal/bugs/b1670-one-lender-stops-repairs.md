# B1670: a lender that the nodes could not dial held up every repair and drain

**Found by** an independent test of the operator's tools and of tenants (model-run).

**How it showed.** Three of six nodes were lost in turn, and 120 of another tenant's 600 kept objects with two copies were gone.

**Cause.** Each order to fetch from the lender held one of the 32 places for two seconds, and every audit queued those keys again.

**Fix.** Copies from a lent disk are trials, with four places of their own, until one has worked. After a slow failure, any source gets only a trial now and then. `copies_stuck` names the disk.

**Test.** `a_lender_that_nodes_cannot_dial_holds_up_no_other_repair_and_is_named`.

**Cost.** After one slow failure, a healthy source's other copies wait for a trial and the next audit.

**What failed.** At first a disk was trusted until it had failed. Its first 32 orders then held every place for two seconds, and the script still lost 39 objects.
A second test (B1746) found that a failure counted as slow only after a second, while a dial gives up after 900 ms.
