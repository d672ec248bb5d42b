# B2120: `drain` called a node empty that had just taken a new id

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A node started on a copied file within milliseconds of `drain ADDRESS`. The command said that it was empty, though it held all of its objects. Retiring it then lost kept ones.

**Cause.** The command chose the node's disks once. The primary passes a drain on to a file's new id only if the old id is draining already, so a mount between the two was drained by neither.
The old id's records then went as surplus.

**Fix.** The status that shows the chosen disks empty must show no other disk of that host at that address. If it does, the command drains that too.

**Test.** `a_drain_of_an_address_takes_in_that_nodes_new_disks_and_no_other_machines` checks the choice of disks. Only the tester's script, which is not in the repository, ran the race itself.

**Cost.** A disk that you add to a node during its drain is drained too. A drain by id, or with `--no-wait`, still covers only the ids that it began with.
