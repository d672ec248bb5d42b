# B1913: restoring a replaced cluster's backup exits 0, and no node joins

**Found by** an independent test of the operator's tools (model-run).

**How it shows.** The backup is from before `init --succeeds` or a new cluster. `recover` says to start nodes that are running, and with `--nodes-lost` exits 0. Puts are then `UNAVAILABLE`.

**Cause.** A node shows no disk to another cluster's master, so the restored masters take it for absent.

**Tried and undone.** A master noted the cluster that a node named in a refused handshake, and `recover` refused if that was a successor and no disk of its own was near. It then exited 1 beside running nodes.
But a node that starts after the masters names no cluster, so the bug still showed. By reading, the rule could also refuse to repeat an interrupted `recover --nodes-lost`.

**A likely fix.** A node tells a predecessor's masters of its disk, and of whether its own cluster has ever led.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `restore`. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_predecessors_folders_take_no_disk_and_serve_no_worker_of_either_id`. Its script needs `restore`, and has been deleted.
