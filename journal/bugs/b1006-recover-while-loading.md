# B1006: `recover --nodes-lost` made a new cluster because a master was loading

**Found by** an independent test of the masters (model-run).

**How it showed.** Four million objects were dropped, with three witnesses of four within reach.

**Cause.** Loading and missing witnesses had the same kind of reply, and the command took any that lasted 10 s for lost nodes.

**Fix.** Every request about a recovery is answered `Loading` while a master within reach loads. The command waits up to ten minutes for that, and only then begins to wait for disks.

**Test.** `no_recovery_is_judged_while_a_master_within_reach_is_loading`.
