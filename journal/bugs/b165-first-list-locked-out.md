# B165: removing two masters locks new clients out

[The cluster's name](../cluster-name.md) closed it for a while, by making any one master enough. That gave [wrong bytes](namesake-takes-a-client.md), and was undone.
The partial fix below now needs the name.

**Found by** an independent test of the masters' fixes (model-run).

**How it shows.** After two `masters remove`, a new client with the three addresses is `UNAVAILABLE`. So is one whose list is just half removed masters, as with three old ones and the three that replaced them. This came with the fixes of [B1](b01-another-clusters-bytes.md).

**Cause.** Two silent addresses that are no members are the very scene of B1.

**Fixed in part.** A member of a cluster that has been recovered also announces the other addresses that it was started with, and those don't speak against it.
`the_first_list_still_leads_to_a_recovered_master_once_the_others_are_removed` and `masters_that_a_recovery_left_behind_vouch_only_for_a_cluster_of_the_name` show that.

**Tried and undone.** The membership kept the last nine masters that were removed, and they vouched for its cluster. That gave [wrong bytes](b282-removed-addresses-vouch.md).

**Why no rule can close it.** A client lists A, B and C. A and B are silent, and C's cluster once removed them. Either that cluster is the client's, or the client's now runs at A and B and is down.
It hears the same in both cases, so it waits. A current `--masters` ends the outage.

The same holds for just half. A client lists A and B. A is silent, and B's cluster moved there from A. Either that is the client's, or the client's has moved from B to A and is down.
That takes two clusters which have swapped addresses, so it is rarer. But the rule that 0.3.0 had would give the other's bytes there, and an outage is the lesser harm.

**A changed fault test.** `every_master_is_replaced_whether_alive_or_dead` required a new client that lists three old and three new masters to work. B1's fix gave that up, so the test now
requires `UNAVAILABLE` there. A review (model-run) judged that weaker. It was kept, since accepting such a list gives wrong bytes.

**After `kvkeep init`.** No cluster now [gets a name by itself](b1003-a-boot-without-the-volumes.md), but an operator can still make two from one folder of credentials.
A new client holds only the name, so it hears the same in both cases above, and the argument stands.

**After masters came to announce their history.** That [tells a trial from its cluster](b1715-diskless-trial-stops-workers.md), but not a cluster from a namesake, so it changes nothing here.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): a worker holds no vote among addresses, so one master is enough.

**Now tested by** `list_of_removed_masters` and `list_of_old_and_new_masters`. Both scripts and their controls pass. They have been deleted.
