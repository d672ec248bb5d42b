# B403: pins past a quarter of one tenant's quota had another's lifted

**Found by** an independent test of the core (model-run).

**How it showed.** One tenant pinned 90% of its quota, and another 15% of its own. After a third's flood the first still had 56%, and the second had lost all 48 objects.

**Cause.** A quota bounded pins only when it was itself full. A disk's eviction counted them toward the nodes' quarter, and lifted the largest of any tenant.

**Fix.** The policy knows each quota's part. Before a node's disk lifts any pin, those of tenants that are past theirs are lifted down to it.

**Failed.** Having the primary list such tenants every 50 ms. An independent test (model-run) pinned a stored prompt in less than that, and another tenant lost 32 to 48 of 48 objects.

**Test.** `pins_past_their_part_of_a_quota_are_lifted_before_another_tenants`.

**Cost.** While the nodes' pins are at their bound, the policy sums the pins of each tenant with a quota that has added one.
