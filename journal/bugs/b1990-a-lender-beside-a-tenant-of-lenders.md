# B1990: a lender could take no place from a tenant that had only lenders

**Found by** an independent test of the clients (model-run).

**How it showed.** One tenant's lenders held all eight places at a full master. Another tenant's lender restarted, never got in, and its objects stayed `UNAVAILABLE`.

**Cause.** [B1611's fix](b1611-full-master-shuts-a-lender-out.md) took only the places of clients that lend nothing.

**Fix.** If no larger tenant has such a client, the latest lender of the largest goes. That tenant is still left as many places as the newcomer's, so the two do not take turns.

**Test.** `a_lender_takes_the_place_of_a_larger_tenants_lender_only_when_no_other_client_can_go` failed without the fix.

**Cost.** At a full master, the objects of the lender that goes are `UNAVAILABLE` until it gets a place.
