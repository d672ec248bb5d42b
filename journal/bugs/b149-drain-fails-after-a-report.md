# A drain failed with "too few hosts", though all were well

**Found by.** An independent test of the operator's tools (model-run).

**How it showed.** One worker could not reach a node for 3 s. Five seconds later, with no problem in `status`, `kvkeep drain` of
another node failed and said to add a host.

**Cause.** A drain passed over a reported disk for 30 s, even once the report was withdrawn. With no other host, placement called that
"too few hosts", on which the command fails.

**Fix.** A drain passes over a disk only while a client still reports it, and no put has committed there since that report began.
If it needs that disk it waits, and `copies_stuck` says so.

**Tests.** `a_drain_goes_on_once_the_worker_reaches_the_disk_again`, `a_drain_goes_on_once_another_worker_has_reached_the_disk`.

**Cost.** None.

**Left as it is.** While a worker reports the disk and no other saves to it, the drain waits. For all that the primary knows, no client could read what it moved there.
