# B161: a roll call that hid nothing never ended

**Found by** an independent test of the second fixes of the witnesses (model-run).

**How it showed.** With no node, a worker lent a disk, saved nothing and exited, and the master restarted. `history_unconfirmed` stayed for good, and removes
stopped when one of the tenant's two later lenders was replaced.

**Cause.** Every tenant with seats was called, only its witnesses could end the call, and lenders need a majority while one is open.

**Fix.** The lenders' call ends once their tenant holds nothing, and all that it has lost is witnessed. That costs nothing.

**Tests.** `a_roll_call_of_lenders_whose_tenant_holds_nothing_ends_at_once`. The model has the rule too.
