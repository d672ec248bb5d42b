# B1: gets returned another cluster's bytes

**Found by** five independent tests (model-run): of the masters, the nodes, the clients, the operator's tools, and the others' leads.

**How it showed.** One master ran on another cluster's folder, or a retired address went to another cluster's master. Clients then read and
wrote that cluster, `purge` and `recover` emptied it, and new nodes joined it or put it into `history_lost`. Restarted nodes exited, and advised
deleting a good disk.

**Cause.** Clients and commands never looked at the cluster id. They dialled whatever any master listed, and followed the highest epoch. A new disk did
the same, and a mount named no cluster. A disk with an id believed the first foreign master to speak.

**Fix.** `Binding` (`core/protocol/binding.rs`) settles on one id, and the links to the masters pass on nothing of any other. Mounts and operators'
requests carry the id, and a master checks it first. A disk stops only on the word of the primary that most addresses lead to. A location names its
cluster. `masters add` asks the new master for its cluster first.

**Tests.** `cli/tests/processes/two_clusters.rs` with real processes, `core/protocol/tests/binding.rs` for the rule, `only_another_clusters_primary_stops_a_disk`,
`a_new_disk_that_has_joined_a_cluster_shows_its_mark_to_no_other`, and `an_operator_of_another_cluster_changes_nothing`.

**Cost.** A new client waits for a majority of its addresses, and not the first. Without a majority it waits for each: up to 1 s for a frozen
member, and 5 s for a frozen master that is none. The address of a removed master no longer leads a client to the others. `Location` has one more field.

**What is left.** A process that starts while its only live address leads to another cluster can't tell, and uses that cluster until most of its
addresses contradict it. A sole master's address that goes to another cluster's member looks like a cluster made anew. The simulator has no second cluster.
