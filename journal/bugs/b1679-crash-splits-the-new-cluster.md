# B1679: a crash during `recover --nodes-lost` left two clusters

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One of two survivors was killed as the new cluster was made. It came back with the old id, and every command then refused both.

**Cause.** The masters take the id one by one, and ignore each other once their ids differ.

**Fix.** A master says in its greeting that it has left a cluster for one that has yet to elect anyone. A member that has restarted and has no leader follows it.
The handshake lets a successor's master in for that. A repeated order keeps that id.

**Test.** `a_master_that_crashes_as_a_new_cluster_is_made_takes_its_id_when_it_returns`.

**Cost.** An absent master that starts before that election joins the new cluster too.
