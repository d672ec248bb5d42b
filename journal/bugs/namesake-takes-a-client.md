# A cluster on the same credentials took a client

**Found by** the author of [the cluster's name](../cluster-name.md), for a new client, and by an independent test (model-run), for a running one. It was never released.

**How it showed.** Two clusters shared credential files, and so a name. A client's own masters were down, and one of its three addresses led to the other cluster.
It joined that, and got its bytes. 6b3d1a5 refused.

**Cause.** Any one master of the name was believed, and a running client followed a namesake at any one member's address.

**Fix.** The name only filters, and most of the addresses decide. A running client leaves its cluster for one that has most of its voters' addresses, or whose id shows that `recover` made it from its own.

**Cost.** [B165](b165-first-list-locked-out.md) is open again.

**Test.** `a_cluster_on_the_same_credentials_takes_no_client_whose_own_masters_are_down`. Both of its halves failed before the fix.
