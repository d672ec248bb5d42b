# B163: putting back the newer folder could undo a put that the older one took

**Found by** reading, in an independent test of the second fixes of the witnesses (model-run), and then shown on real processes, also on 45d4ed2.

**How it showed.** A sole master ran on an older folder while its witnesses were down, and a new node took a put of a key that this folder lacked. The newer
folder was put back with that node down, and served the key's earlier value.

**Cause.** A put needed witnesses only if the log knew that its key had had a value. The older log did not know.

**Fix.** After a doubt no put is granted until half of the witnesses have stored the new primary's fence, or a majority of a tenant's lenders. The log records
that, so it outlasts failovers, and it holds for logs with no records and for tenants that the log does not know. Idle lenders no longer leave unasked
meanwhile. They leave when they turn dormant instead, so that one which saved nothing and left does not hold up a later restart.

**Tests.** `an_older_folder_takes_no_put_until_its_witnesses_know`. The model now counts a value as gone once a later one was served in any history, and fails with
`PutsWaitForNobody` and with `IdleLendersLeaveUntold`.

**Cost.** After a restart that over half of the witnesses miss, every put is `UNAVAILABLE` until they return, are replaced in place, or are forgotten. With no node,
that is whenever half of a tenant's seated lenders stay away. Log entries and snapshots are version 6.
The fuzzer's last put failed where its lying node had left with half of the seats. Its operator now forgets such a disk, if `status` says that puts wait for it.
That showed `status` describing the milder of two panels that were short.

## Later: a folder from before the first node

No rule can cover it. Masters on a folder that names no disk are in the same state as a new cluster's, so they must take a new node's put. That touches no disk
which the newer folder names. When that folder is put back, every process in reach is as after a plain restart, so it must serve its value.

A folder that names only lenders is the same if the newer history went on without their word: a first node came while they were away, or they left
while their tenant held nothing. The model found the second, as the tester had suspected. The newer log could only wait for those lenders, and if they had left
for good, each restart would cost its objects, which was [B83](b83-early-lender.md).

**Fix.** A folder can tell that it is a copy, and one that names no witnesses [waits for an operator](../one-panel.md). A snapshot of the whole drive still passes, which
[docs/limits.md](../../docs/limits.md#what-no-rule-prevents) says.

**Test.** `a_copy_from_before_the_first_node_takes_no_put_though_the_original_would`

## Later: one boot without the volume

An independent test of the documented limits (model-run) showed the same with no snapshot. That is [B1003](b1003-a-boot-without-the-volumes.md), and `kvkeep init` ends it.

The drive snapshot from between `init` and the first node is still open, and its script still shows it. It could now be closed by asking an operator after every restart of the masters
that comes before their first node.

**Tried and undone.** A master deleted its file `identity` while its log named no witnesses, so that every such restart counted as a copy's. The script could then no longer set its scene.
But after one plain restart of a new master, and then a first node, all 10 puts were `UNAVAILABLE` with `history_unconfirmed`, where they had been `SAVED`. That can happen in any install.
The way on is `resume`, and an operator who gives it on the snapshot gets the same old value. So the bug stays open, by choice and not because no rule could narrow it.

**Tried and undone, again.** A review (model-written) proposed that `init` wait for a node, so that an earlier snapshot is an empty folder. With that, and with `init` demanded of nameless masters
([B1758](b1758-a-boot-without-volumes-or-a-name.md)), the snapshot's puts were `UNAVAILABLE`, and `kvkeep up` needed no new step. Without the second rule the script still showed the bug.
The first rule alone would cover named masters, but a script that ran `init` before its nodes then got no cluster. It also leaves the moment between the first entry and the first seats,
which only a change to that entry would close. So a fix exists, and was left out. The systemd guide starts the nodes before `init`, which leaves only that moment.

What follows a `resume` is [B2010](b2010-folders-put-back-after-resume.md).

**Closed in 0.6.0,** by [one id, one history](../one-history.md): restarted masters seat no first panel. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `snapshot_before_the_first_node`. Its script restarts the master before the first node, so its first put is now refused. It has been deleted.
