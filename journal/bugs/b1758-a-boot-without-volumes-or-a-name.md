# B1758: masters with no name still made a cluster after a boot without their volumes

**Found by** an independent test of the fix for [B1003](b1003-a-boot-without-the-volumes.md) (model-run).

**How it showed.** On loopback, with no credentials and no name, a worker that started during such a boot had a remove confirmed. With the volumes back, the value was a hit. The nodes had run throughout.

**Cause.** Only a name made masters wait for `init`.

**Fix.** Empty masters listen for 0.6 s, and wait for an operator while any node shows them a used disk. That also lets `init --succeeds` work without a name.

**Test.** `beside_running_nodes_an_empty_witness_and_a_new_lender_confirm_nothing_with_or_without_a_name`

**Cost.** A first start by hand takes 0.6 s longer, and waits if some node has an earlier cluster's disk.

**Left.** If no node with a used disk is up in that time, the masters see just what they would at a first start, which needs no command without a name.
`tests/known_bugs/operator/nameless_masters_boot_without_volumes.py` of 0.5.0 shows that.

**Only a command closes that.** In one history, nameless masters, a witness and a client start for the first time. In the other, they start with their volumes missing and every used node down.
Every byte that they can read is the same, so if the first confirms a remove, the second does.

**Tried and undone.** Nameless masters were made to wait for `init` too, which is one line. The script's remove was then `UNAVAILABLE`, and `kvkeep up` needed no new step.
But a script that starts masters on loopback, as the docs of 0.4.0 allow, then never got a primary. Nearly all of this project's own scripts start them so.
A fix therefore exists, and the bug stays open by choice. Masters off loopback need credentials, and new ones carry a name.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): only `init` makes a cluster. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `boot_without_volumes`. Its script and control pass. The script has been deleted.
