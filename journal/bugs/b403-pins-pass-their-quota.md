# B403: pins past a quarter of one tenant's quota had another's lifted

**Found by** an independent test of the core (model-run).

**How it showed.** One tenant pinned 90% of its quota, and another 15% of its own. After a third's flood the first still had 56%, and the second had lost all 48 objects.

**Cause.** A quota bounded pins only when it was itself full. A disk's eviction counted them toward the nodes' quarter, and lifted the largest of any tenant.

**Fix.** Each round the primary tells the policy which tenants' pins are past their part. Before a node's disk lifts any pin, theirs are lifted down to that.

**Test.** `pins_past_their_part_of_a_quota_are_lifted_before_another_tenants`.

**Cost.** A look at each quota's pins every 50 ms. A tenant that passes its part is noticed up to that much later.
