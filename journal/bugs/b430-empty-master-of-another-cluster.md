# B430: a client read another cluster's bytes through a master that had been empty

**Found by** the simulator's first runs with a second cluster (`--neighbour`, seed 190 of 600), and then shown on real processes (model-run).

**How it showed.** One of a client's three addresses led to an emptied master of another cluster, which had 6,000 connections. The client's own masters were killed, and that master caught up.
The client then got the other cluster's value of its key over 2,000 times, in three runs of three. With a master that had not been emptied it got none. With no crowd it got none in 29 tries.

**Cause.** An empty master names no cluster, so neither the handshake nor the binding turned it away, and a client with no other master sent it lookups. It answers as soon as it has caught up,
but announces its cluster at a tick, to 128 connections at a time.

**Fix.** A client asks nothing of a master until that has named its cluster (`core/client/masters.rs`). Puts, mounts and commands already went only to a primary, or named their cluster.

**Tests.** `a_master_that_names_no_cluster_is_not_asked_though_no_other_is_left` fails without the fix. `beside_a_second_cluster_no_client_or_disk_goes_over_to_it` runs the simulator's new mode.

**Cost.** None that is known: an empty master could only hold a lookup.

**The second fix.** By reading, such a master could still tell the client of a purge before it named its cluster, which erased the local cache once. The client now holds that word until the cluster is named.
To drop it would lose a purge of the client's own cluster. `word_of_a_purge_counts_only_once_its_master_has_named_its_cluster` shows it.
