# B1012: clients got removed values from the cluster that had been given up

**Found by** an independent test of the documented limits (model-run).

**How it showed.** `recover --nodes-lost` made a new cluster on one master, and the old rack then got its power back. Of 30 new clients, 15 to 20 got removed values.
A running client got them too, as soon as the new master restarted.

**Cause.** A new process chose as soon as most of its addresses agreed, before the last could show a rival. A running one took a cluster at few of its addresses for a guess, and left it for the majority.

**Fix.** In `core/protocol/src/binding.rs`, a new process gives every address time to answer. A running one moves only to an id that succeeds its own. No process joins a cluster whose successor it has met,
even if its disk belongs there. An interrupted `recover` can leave a successor that never led, so a process may still go from that one to the next.

**Tests.** `a_process_never_goes_back_to_a_cluster_that_was_replaced`, `a_new_process_hears_the_slowest_address_and_then_never_joins_the_cluster_that_was_replaced`, and on real processes
`a_running_client_moves_to_a_successor_and_never_back`.

`two_clusters_that_share_a_name_are_both_refused` had once failed on this very race, and was then rewritten to allow hits until the rival answered. That was weaker.
It now allows none while a process waits.

**Cost.** Beside a frozen master, or an address that drops packets, each new client, node and command starts [about 0.2 s later](b1760-a-frozen-standby-failed-short-commands.md). Workers must be restarted to follow a cluster that was made without `--succeeds`,
or to return to one that was replaced.

## What is left

A new process that can't reach the new cluster joins the old one. So does one that the new cluster answers late, until that answer comes.

**Tried and undone.** The new cluster goes on greeting the masters that it lacks, so they were made to stand down for good at that greeting.

| Who stood down | What happened |
|---|---|
| Any old master | One mistaken `recover` beside a partition ended the healthy cluster. `a_new_cluster_beside_a_running_one_takes_neither_its_nodes_nor_its_objects` failed |
| Only one that had restarted, and had heard of no primary | That is true of any master as it starts, and the others obey it. So one restart ended the healthy cluster and cost its cache. An independent test (model-run) found that, as B1952 |

No gain was shown on real processes: in four runs without the rule, no removed value was served once the new cluster had been in reach.

**Tried and undone, again.** An old master that had been greeted remembered that in memory. It went on serving its running processes, and turned new clients away.
The script still showed the bug, with 20 removed values of 30, since its two clusters never meet. In its control, where they do, the new client was refused, but it gets no value there today either.
So again no gain was shown. The greeting is forgotten at a restart, unless the folders get a new field. And by reading, a greeting after one mistaken `recover` would turn new clients away from the healthy cluster.

**What no rule closes.** The two may never meet. The old masters may return while the new cluster is down. Their folders and disks are then just as after a power cut with no recovery,
in which one master is still away. They must serve in that case, and a new client hears the same in both. `tests/known_bugs/limits/b28_old_cluster_returns.py` of 0.5.0 shows that.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): a worker uses only the cluster whose id is in its settings. One that is left with the old id, or none, is the second limit: it hears just what it would in a partition, where it must go on.

**Now tested by** `given_up_cluster_returns` and `only_a_worker_with_the_old_id_or_none_uses_an_old_cluster_that_runs`. Its script stops at the refused `recover`, and has been deleted.
