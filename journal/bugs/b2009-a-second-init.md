# B2009: a second `init` makes a second cluster (open)

**Found by** reading [B1003's fix](b1003-a-boot-without-the-volumes.md), and then shown on real processes (model-run).

**How it shows.** The masters boot without their volumes while every node with a used disk is down, and `init` is run again. A new client has its removes confirmed.
With the volumes back, all 10 keys hit. A `helm rollback` to the install runs such an `init` if [its Job](b1825-rollback-runs-init-again.md) was deleted by hand or never finished.

**Why no rule of the masters closes it.** In one history this is the first `init`, and in the other the second. The masters, the new node and the client can read the same bytes in both, and the first must confirm removes.
When the volumes return, every byte in reach is as after a plain restart, which must serve its values.
A running client knows the first cluster's whole id, and refuses the second. A new one would need that id in its settings, and none exists before the first `init`.

**A fix that was not tried.** A review (model-written) noted that the histories differ where `init` is run. It could leave the cluster's id beside the operator's credentials, or in a ConfigMap,
and a second `init` could then demand `--succeeds`. That would close this script's case, but not that of a caller that keeps nothing.

**Script.** `tests/known_bugs/limits/second_init.py`.
