# B2037: empty masters made a cluster once the used disks fell silent

**Found by** tracing a test that had failed once on a slow machine (model-run).

**How it showed.** In `beside_running_nodes_an_empty_witness…` a new worker's remove was answered with `MISS`, where it must be `UNAVAILABLE`. The journal had taken that for a get.
Masters with no name had booted without their volumes, had seen the nodes' used disks, and had made a cluster all the same. With the volumes back, a key that it called absent is a hit.

**Cause.** [B1758's fix](b1758-a-boot-without-volumes-or-a-name.md) counted only the disks that had been heard in the last 1.8 s. So a restart or a pause of the nodes was enough.
The failed run kept no logs, so that this was its cause is an inference.

**Fix.** A master that has seen a used disk waits for `kvkeep init` for as long as it runs, and `status` says so.

**Test.** `empty_masters_with_no_name_go_on_waiting_when_the_used_disks_fall_silent`, which failed first.

**Cost.** If a node with an earlier cluster's disk meets nameless masters at their first start, deleting that disk is no longer enough. They need `kvkeep init` or a restart.

**Left.** A master that restarts while every used node is down has seen nothing, which is the rest of B1758.
