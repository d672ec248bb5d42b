# B2009: a second `init` makes a second cluster (open)

**Found by** reading [B1003's fix](b1003-a-boot-without-the-volumes.md), and then shown on real processes (model-run).

**How it shows.** The masters boot without their volumes while every node with a used disk is down, and `init` is run again. A new client has its removes confirmed.
With the volumes back, all 10 keys hit. A `helm rollback` to the install runs such an `init` if [its Job](b1825-rollback-runs-init-again.md) was deleted by hand or never finished.

**Why no rule closes it.** In one history this is the first `init`, and in the other the second. The masters, the new node and the client can read the same bytes in both, and the first must confirm removes.
When the volumes return, every byte in reach is as after a plain restart, which must serve its values.
A running client knows the first cluster's whole id, and refuses the second. A new one would need that id in its settings, and none exists before the first `init`.

**Script.** `tests/known_bugs/limits/second_init.py`.
