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

**The second fix.** A process that started while its only live address led to another cluster joined that one. The answering cluster lists its members, and that was
not used. Now a silent address that it does not count as a member speaks against it, and it is joined only if those are at most half of the list. Names are resolved before they are
compared. `a_start_whose_only_live_address_is_another_clusters_waits_for_its_own` and `a_cluster_that_knows_few_of_the_addresses_is_not_joined_for_being_the_only_one_to_answer` show it.

It costs a start whose list is mostly removed masters, or mostly dead ones behind address translation: that is `UNAVAILABLE`, and the error names them. At first commands failed at once in that state,
which broke `recover` on moved masters that were still starting. They now wait out their timeout. Masters that answer and have yet to be added counted against the cluster too, which broke growing from one to three
(`a_sole_master_is_joined_beside_two_that_wait_to_be_added`). Two that are listed, not yet added and not running still do, since that is the very scene of the bug.

**The third fix.** One silent stranger of two addresses used to be allowed, as it might be a master that was removed. The cluster must now know
more than half of the addresses (`half_of_the_addresses_are_too_few`). It costs a start whose list is just half unknown, as with one of two addresses mistyped, or [removed](b165-first-list-locked-out.md).

**What no vote could close.** A process with no disk knew only its addresses and what they answered.

- Given one address, it sees the same whether that leads to its own cluster or to another. One address must be enough, so it joins.
- If its other addresses all lead to empty masters with `--join`, it sees the same as while a sole master's group grows.
- If its other addresses are silent, and a recovered master was started with them, it sees the same as after its own cluster's recovery. This one is a choice: it keeps the first list working after `recover`.
- A sole master's address that goes to another cluster's member looks like a cluster made anew, which a running client must follow.

**The last fix** is [a name](../cluster-name.md) that the process brings with it. The last three cases are now refused without one too. `a_name_leads_to_its_own_cluster_whatever_the_addresses_lead_to` shows it.

**In the simulator,** emptied masters make a second cluster at the first one's addresses, and it must take no used disk. With `--neighbour` a second cluster serves at the same time, with an oracle of its own.
Each process has the real `Binding`, under a copy of the dialler, which is socket code. `listening_to_any_cluster_is_caught` breaks the binding, and requires both a client that gets the other's bytes and a disk that goes over.
The first runs found [B430](b430-empty-master-of-another-cluster.md). They also reached the last case above by way of `recover`, which leaves a sole master for a while, so the mode had no forced recoveries [until that was fixed](../loosened-checks.md).

**Running clients.** An independent test of the documented limits (model-run) showed that a running client still moved: to a cluster made from the same credentials, and, if one of its two addresses
had always been down, to a cluster of any name. It now [moves only to a successor](b1012-back-to-the-cluster-that-was-given-up.md).
`a_running_client_stays_with_its_cluster_when_another_is_made_from_the_same_credentials` shows it. A new process whose addresses and name all fit the other cluster is that cluster's client, for all that anyone can tell.
