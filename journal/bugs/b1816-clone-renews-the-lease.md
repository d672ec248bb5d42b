# B1816: a witness's clone renewed the lease that a recovery was waiting out

**Found by** the simulator (`--turn-back`, seed 15763 at 6ff24334).

**How it showed.** The only witness's drive was cloned just before it stored a recovery. The clone mounted on the absent masters, which went on serving beside the recovered one.

**Cause.** The clone was within the recovering master's reach, but a node speaks only to its primary, and `--nodes-lost` passes over such nodes.

**Fix.** A disk now sends each answer that renews a lease to every master that it reaches. A recovery starts its wait again if that answer bears the id of a disk that has stored it.

**Test.** `a_recovery_waits_while_a_clone_of_its_witness_answers_another_primary`.

**Cost.** While a master is away, each witness sends each standby five more small messages a second.

**Rejected.** A witness could count only at the address that every member knows. But a pod's address changes at each restart, so a rollout of the nodes would stop every call while a master was away.

**What is left** is K49: a clone that the recovering master can't hear, or that starts after the wait.
