# B280: a rollback to one master failed while another was down

**Found by** an independent test of the cluster's fixes (model-run).

**How it showed.** With the second of three masters down, the hook of [B53](b53-fewer-masters-stop-the-cluster.md) was refused each time, though both could have been removed. It was never released.

**Cause.** `masters trim` kept to the order given. The last voter but one can't leave while a learner remains.

**Fix.** Masters that are unreachable or don't vote go first.

**Test.** `a_trim_takes_out_a_dead_master_before_a_live_one`. It cost nothing.
