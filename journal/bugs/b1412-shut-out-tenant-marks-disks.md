# B1412: shutting a tenant out marked every disk unreachable

**Found by** an independent test of what users see (model-run).

**How it showed.** After the manual's steps to shut a tenant out, every disk was `disk_unreachable` for 40 s, while another tenant's calls all succeeded. With two tenants shut out at once, a third lost 20 of its 82 objects.

**Cause.** The nodes refused the old certificate before the primary did, and the client reported them as it would a broken network. Two tenants' word lets the other disks evict as if those had no room.

**Fix.** A client whose credential is refused says so with each report. The primary then keeps only that client's puts away, and lists no problem. A master of 0.4.0 ignores the new request.

Not reporting such a node at all would have sent the client's puts there again and again.

**Test.** `tenants_that_are_shut_out_put_no_disk_in_doubt_and_cost_no_other_its_objects`, whose neighbour shows the eviction without the new request, and `a_client_whose_credential_a_node_refuses_says_so_with_each_report`.

**Cost, and what is left.** Workers need the upgrade too. While a client is shut out of one node, its word on the others counts only for itself.
