# B1966: after a node was replaced, quotas that never fitted became walls

**Found by** an independent test of the fix of B1678 (model-run), which caused it.

**How it showed.** A node was added, and the old one forgotten. Two quotas of 90% were then set. The idle tenant kept half of the disks, and the busy one, which needed two thirds, got no hit.

**Cause.** The forgotten bytes counted until other disks joined. A disk that joined before the `forget` did not lower them, so the quotas seemed to have fitted once.

**Fix.** Before a quota changes, the catalog drops the count if the present quotas fit the present nodes. Quotas that did need the forgotten disk can still be changed, and go on dividing the rest.

Quotas that were set before the new node joined did fit while both ran. The log of that is the log of a cluster that grew to fit its quotas and then lost a node, which is B1678. So those go on dividing the disks, as docs/eviction.md says.

**Tests.** `quotas_that_are_set_after_a_node_was_replaced_stay_upper_limits`. `quotas_that_needed_a_forgotten_node_can_be_set_again_and_still_keep_their_tenants_apart` guards the other side.

**Cost.** While a forgotten disk counts, setting a quota looks at every disk and tenant.

**A review** (model-written, by reading) could not refute the argument about quotas that were set before the new node joined.
