# A drain failed with "too few hosts", though all were well

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** One worker could not reach a node for 3 s. Five seconds later, with no problem in `status`, `kvkeep drain` of
another node failed and said to add a host.

**Cause.** A drain passed over a reported disk for 30 s, even once the report was withdrawn. With no other host, placement called that
"too few hosts", on which the command fails.

**Fix.** A drain passes over a disk only while a client still reports it, and no put has committed there since that report began.
If it needs that disk it waits, and `copies_stuck` says so.

**Tests.** `a_drain_goes_on_once_the_worker_reaches_the_disk_again`, `a_drain_goes_on_once_another_worker_has_reached_the_disk`.

**Then it waited for one worker.** With that worker cut off and another idle, a drain moved nothing in 15 s, and ended only after five minutes. Nobody else had reason to try the disk.
While a disk drains, the primary now asks eight clients at a time to ping such a disk's node, and one answer is enough.
The tests are `a_drain_onto_a_disk_that_one_worker_cannot_reach_goes_on_once_an_idle_one_has` and `a_client_that_is_asked_to_try_a_disk_says_so_once_its_node_has_answered`.

**Cost.** Two new messages. If no client at all reaches the disk, the drain still waits, since nobody could read what it moved there.
