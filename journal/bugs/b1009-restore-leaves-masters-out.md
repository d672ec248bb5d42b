# B1009: a restore left running masters out

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A cluster that had grown since its backup came back with one master. After machines were replaced, a `recover` that had worked could exit 4.

**Cause.** A listed master that the log lacked was taken only if it claimed a later vote, which a restored folder can't. The command also took masters that were halfway through a change of id for two clusters.

**Fix.** A recovery on restored folders takes every listed master within reach. The command waits out the change of id, and names any master that answered and was left out.

**Test.** `a_backup_from_before_the_group_grew_makes_every_listed_master_a_voter`.
