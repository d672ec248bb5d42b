# B2220: a master on a copied folder said that it had caught up while the folder was still a copy

**Found by** `folders_moved_one_at_a_time`, once in three runs on a loaded machine (model-run). It was never released.

**How it showed.** Three folders were moved one at a time, each once the last master was a standby again. All masters were then killed. They elected no primary, since most folders were copies, and the cluster was lost.

**Cause.** A master renewed its `identity` on another thread, at the first tick at which it served. Two were killed within about 100 ms of catching up.
In 0.5.0 that cost at most a doubt. Now [a copy counts as damaged](../one-history.md).

**Fix.** A copy is renewed on the core thread as soon as consensus counts it intact, before any message says so. If that fails, the master stops.

**Test.** The same test now also requires each folder to be an original once its master is ready.

**Cost.** Two syncs on the core thread, once, and only on a copied folder. Each step's effects are also moved into a list before they are sent, which was not measured.
