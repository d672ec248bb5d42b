# B1314: masters refused their own folders, since one had first started without the name

**Found by** an independent test of mistakes in the field (model-run).

**How it showed.** Two masters' lists had the name, and the third's did not. If the third won the first election, the cluster served, and at the next restart the other two exited.

**Cause.** The winner chose a random name, and its voters never saw it.

**Fix.** A poll for an empty log carries the id that [`init`](b1003-a-boot-without-the-volumes.md) has ordered. A master that has a name grants it only for an id of that name.

**Test.** `a_master_that_lacks_the_name_does_not_name_the_cluster`

**Cost.** None beyond `init`.
