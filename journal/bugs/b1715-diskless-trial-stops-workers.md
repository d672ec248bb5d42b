# B1715: a trial with no disks at a listed address stopped the real workers

**Found by** rerunning [B1590](b1590-trial-at-a-listed-address.md)'s script with gets during the trial (model-run).

**How it showed.** With no spare nodes, `recover --nodes-lost` makes a new cluster. If a spare had an address that real workers still listed, they hit none of 30 keys.

**Cause.** The new id succeeds the real one, and a worker that met both refused both. B1590's rule looked only among masters of one id, and only after a process had chosen its cluster.

**Fix.** A master announces its latest recovery, and its list if its folder is restored. A process sets a trial's masters aside before it chooses (`binding/outsiders.rs`).
They are those that neither list one of its masters nor share their history. If the handshake refuses a related id, the process dials again to hear that master's announcement.
The same rule ends [B1785](b1785-starter-shuns-the-real-masters.md), [B1787](b1787-starter-follows-the-trial.md) and [B1789](b1789-retired-masters-outvote-the-real.md).

**Tests.** `a_trial_at_a_retired_address_is_never_heard_and_never_keeps_a_process_from_the_real_masters` runs every sequence of five events, for a client and a node.
`a_real_recovery_is_followed_by_those_that_knew_a_member_or_list_its_masters` guards the other side. The script went from 0 hits of 30 to 30. The simulator obeys the rule, but runs no trial.

**Cost.** `Announce` has one more field. A node that starts after a restore, or missed a recovery, joins only if those masters have at least half of its addresses.
So does a running process that knew none of them.

**Left open in 0.5.0.** A cluster that is two or more steps from the real id passes for a namesake, so clients refuse both while it runs. `tests/known_bugs/operator/trial_recovered_twice.py` of 0.5.0 shows that.
And a new process whose list is at least half the trial's addresses hears just what it would after a real restore there, so it follows the trial. That has no script.

A review (model-written) named a fix for each: masters could announce their ancestors' ids, and a `restore --trial` could announce itself. Both are new mechanisms, and neither was tried.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there are no trials. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_spare_cluster_disturbs_no_lender_that_visits_it_and_no_worker_that_lists_it`. Its script stops at the refused `restore`, and has been deleted.
