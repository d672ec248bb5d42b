# B1401: a node that was locked out or refused was ready

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `/readyz` stayed 200 after a node's disk had gone dormant. It was also 200 just before a refused node exited.

**Cause.** A disk stays open with no primary, and a stopped disk counted as ready.

**Fix.** A disk counts as open only within a lease of the primary's last answer, and a ready node has one that does.

**Tests.** `a_disk_has_a_lease_only_while_its_heartbeats_are_answered` and `a_node_whose_disks_have_all_stopped_is_not_ready`.

**Cost.** After 10 s with no primary, no node is ready.
