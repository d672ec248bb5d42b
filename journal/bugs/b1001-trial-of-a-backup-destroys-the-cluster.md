# B1001: trying a backup on spare masters destroyed the serving cluster

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `recover --nodes-lost` named only the spares. The real masters gave up their cluster for a new, empty one. The same race made `a_new_cluster_beside_a_running_one_takes_neither_its_nodes_nor_its_objects` fail now and then.

**Cause.** A restored master dialled the members in its backup, and sent them its order. A receiver changed its cluster's id before it checked that it had no leader.

**Fix.** A master that leads or hears a leader ignores the order whole, unless it comes from that leader. Each `Hello` names its sender's primary, and every kind of recovery is refused while one within reach does. A master whose folder is a copy, or was made at another address, dials only its list and those that dial it.

**Test.** `group/overruling.rs` in the consensus crate, and the three trials in `operations/backups.rs`.

**Cost, and what is left.** A recovery is refused for up to 0.6 s after the last word of a primary, which the command waits out. Two copied folders meet only if one lists the other. A spare that is later started with the real masters on its list still makes them stand down.
