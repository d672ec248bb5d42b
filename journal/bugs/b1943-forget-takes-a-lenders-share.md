# B1943: after a node is forgotten, a lender has no share of the nodes

Open. **Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** Its tenant's keeps were declined, the lender's own 10 left with it, and a flood took 8 of 50 objects.

**Cause.** By reading, the quotas then fit only with the lent disk, so all of the loss is put on its tenant.

**Fix.** None has been tried. Counting the forgotten node first would also shrink the shares of tenants whose quotas fit, once a node has been replaced.

**Test.** `tests/known_bugs/room/forget_takes_a_lenders_share.py`.
