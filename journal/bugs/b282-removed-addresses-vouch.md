# B282: the addresses of removed masters led a client to another cluster

**Found by** an independent test of the cluster's fixes (model-run).

**How it showed.** One cluster removed two masters, and another took their addresses. A client listed those two and one of the first cluster. It started while its own masters were down, and got the first cluster's bytes.
This came with a fix of [B165](b165-first-list-locked-out.md), and was never released.

**Cause.** A cluster announced its last nine removed masters for ever, and their silence did not speak against it.

**Fix.** That fix is undone, with its field in the membership. A time limit would only have made the window shorter.

**Test.** `removed_masters_do_not_vouch_for_the_cluster_that_had_them`, which replaces the test that asked for the opposite.

**Cost.** B165 is open again, for a list of which just half are removed masters too, which 70c00c5 allowed. So `every_master_is_replaced_whether_alive_or_dead` now watches the end through the three new masters, and asserts that all six give a new client `UNAVAILABLE` while running ones go on. A recovered master still vouches for its own `--masters`, which is listed under [B1](b01-another-clusters-bytes.md).
