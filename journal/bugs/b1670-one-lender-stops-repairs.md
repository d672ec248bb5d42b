# B1670: a lender that the nodes could not dial held up every repair and drain

**Found by** an independent test of the operator's tools and of tenants (model-run).

**How it showed.** Three of six nodes were lost in turn, and 120 of another tenant's 600 kept objects with two copies were gone.

**Cause.** Each order to fetch from the lender held one of the 32 places for two seconds, and every audit queued those keys again.

**Fix.** After a slow failure, a source gets only a trial now and then, in four places of their own. So do its tenant's other lent disks, until one fetch from each has worked. `copies_stuck` names the disk.

**Test.** `a_lender_that_nodes_cannot_dial_holds_up_no_other_repair_and_is_named`.

**Cost.** After one slow failure, a healthy source's other copies wait for a trial and the next audit.
