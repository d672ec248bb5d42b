# B1003: removed values returned after the masters had once booted without their volumes

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The masters and one witness started on empty folders, and made a new cluster of the same name. Running clients followed it, and it confirmed
a remove, a put and a purge. With the volumes back, the same clients got the removed value, the key's earlier bytes and all 20 purged objects. `status` listed nothing.

**Cause.** Empty folders look the same at a first start and at such a boot, and the masters took both for a first start.

**Fix.** Masters that have a name make a cluster only on an order, `kvkeep init` (`consensus/src/replica/founding.rs`). The order is held in memory, is taken only while
every listed master is in reach and empty, and lapses after four election timeouts. Beside a node's used disk it must name that disk's cluster with `--succeeds`.
`recover` refuses such masters. `up` notes in its layout that it has yet to give the order, and the chart gives it in a Job at install.
Running processes also [keep to their cluster](b1012-back-to-the-cluster-that-was-given-up.md).

**Tests.** `a_boot_without_the_volumes_confirms_nothing_and_all_is_as_it_was_once_they_are_back` and the rest of `cli/tests/processes/founding.rs` replace the script,
which can no longer set its scene. `consensus/tests/group/founding.rs` interrupts the order. The simulator's `--without-volumes` finds a second cluster once the rule is off.

**Cost.** A new cluster with a name takes one more command, of just over a second. `Poll` and `Leaderless` each have one more field.

**What changed from the plan.** Only the candidate needs the order, since its poll carries the id. `recover` was to take `--succeeds` too, but it now never makes a cluster from nothing.
The first version ignored the nodes' disks, so a script that repeated `init` after such a boot would have brought the bug back. It still can if every node is down or empty too.
