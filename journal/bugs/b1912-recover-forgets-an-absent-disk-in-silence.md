# B1912: `recover` forgot an absent disk in silence

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A purge named an offline disk that it had not erased. After a restore and a `recover` that emptied the cache, the repeated purge named nothing, though 24 purged objects were still on that disk.

**Cause.** Emptying the cache forgets every disk, and the masters can't name one that they don't know.

**Fix.** `recover` names each disk that it forgot and that has not come back, and says that its bytes stay on it until it does.

**Test.** `a_recovery_that_empties_the_cache_names_the_absent_disk_that_it_forgets`.

**Cost.** None.

**Left open in 0.5.0.** A later purge can't name that disk, as after `kvkeep forget`. The log would have to keep forgotten disks, which changes a stored format, and that was not tried.
`tests/known_bugs/operator/purge_after_a_disk_was_forgotten.py` of 0.5.0 shows it.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): only `forget` and `init --succeeds` leave a disk's bytes behind, and each says so. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_node_that_misses_the_succession_costs_nothing_and_is_erased_when_it_returns`. Its script stops at the refused `restore`, and has been deleted.
