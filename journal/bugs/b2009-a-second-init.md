# B2009: a second `init` makes a second cluster

**Found by** reading [B1003's fix](b1003-a-boot-without-the-volumes.md), and then shown on real processes (model-run).

**How it shows.** The masters boot without their volumes while every node with a used disk is down, and `init` is run again. A new client has its removes confirmed.
With the volumes back, all 10 keys hit. A `helm rollback` to the install runs such an `init` if [its Job](b1825-rollback-runs-init-again.md) was deleted by hand or never finished.

**Why the masters can't tell.** In one history this is the first `init`, and in the other the second. The masters, the new node and the client can read the same bytes in both, and the first must confirm removes.
When the volumes return, every byte in reach is as after a plain restart, which must serve its values.
A running client knows the first cluster's whole id, and refuses the second. A new one would need that id in its settings, and none exists before the first `init`.

That does not put the bug beyond repair. A review (model-written) noted that the histories differ where `init` is run.

**Tried and undone.** `init` wrote the new cluster's id into the operator's credentials folder. A later `init` that found empty masters and that file refused, unless it had `--succeeds`.
The script's second `init` was refused, so no remove was confirmed. It stayed out for these reasons:

- It adds a step. `docs/commands.md` lets an operator whose folders are lost run a plain `init` and restart the workers, and that was refused too.
  `a_running_client_stays_with_its_cluster_when_another_is_made_from_the_same_credentials` does so, and failed. The file reads the same whether the folders are lost or only unmounted.
- By reading, it misses the likeliest case. The chart's Job keeps no file from one run to the next, so it would need a ConfigMap and the right to write that. A cluster that is named only in `--masters` has no such folder.

A release that may demand `--succeeds` can fix it in this way.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): a worker uses only the cluster whose id is in its settings.

**Now tested by** `second_init`. Its script and control pass, with the id given to the workers. The script has been deleted.
