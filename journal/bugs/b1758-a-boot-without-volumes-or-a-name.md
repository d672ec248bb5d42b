# B1758: masters with no name still made a cluster after a boot without their volumes

Fixed in part.

**Found by** an independent test of the fix for [B1003](b1003-a-boot-without-the-volumes.md) (model-run).

**How it showed.** On loopback, with no credentials and no name, a worker that started during such a boot had a remove confirmed. With the volumes back, the value was a hit. The nodes had run throughout.

**Cause.** Only a name made masters wait for `init`.

**Fix.** Empty masters listen for 0.6 s, and wait for an operator while any node shows them a used disk. That also lets `init --succeeds` work without a name.

**Test.** `beside_running_nodes_an_empty_witness_and_a_new_lender_confirm_nothing_with_or_without_a_name`

**Cost.** A first start by hand takes 0.6 s longer, and waits if some node has an earlier cluster's disk.

**Left.** If no node with a used disk is up in that time, the masters see just what they would at a first start, which needs no command without a name.
`tests/known_bugs/operator/nameless_masters_boot_without_volumes.py` shows that.

**Why no rule closes that.** In one history, nameless masters, a witness and a client start for the first time. In the other, they start with their volumes missing and every used node down.
Every byte that they can read is the same, so if the first confirms a remove, the second does. When the volumes return, every byte in reach is as after a plain restart, which must serve its values.
The one way out is to demand `init` of nameless masters too. That would stop every script that starts them as 0.4.0 allows. Masters off loopback need credentials, and new ones carry a name.
