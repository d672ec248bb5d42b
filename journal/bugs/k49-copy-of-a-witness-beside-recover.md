# K49: a copy of a witness let `recover` pass beside a serving cluster

**Found by** the simulator, and shown on real processes by an independent test of the documented limits (model-run).

**How it showed.** One master was cut off with a copy of the only disk, and was recovered. The real node went on confirming removes for the other two. Once they met, the removed values hit.

**Cause.** Any file with a witness's id counted as that witness.

**Fix.** A file now knows that it is a copy. It counts toward a recovery only if no absent master stays a member, as when a whole cluster has moved or a backup is tried.
Even then it is not heard in the roll call.

**Test.** `a_copy_of_a_witness_fences_no_absent_master`.

**Cost.** If most witnesses' files were moved to other drives while most masters were lost, the only way on is a new cluster.

**What no rule closes.** A clone of the whole drive does not know that it is one. The lone master then sees just what it would if the node had moved and the other masters had died.
There `recover` must keep the cache, so it does here (`tests/known_bugs/limits/k49_clone_beside_recover.py` of 0.5.0). The other side sees just what it would if the lone master had died, and must go on confirming removes.

By reading, once the two sides meet, the real node raises `history_lost`. If it has gone by then, a returning master could raise that in its place, from the last mark that it knows to be witnessed. That is not built.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `recover`. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_master_that_is_cut_off_with_a_clone_of_the_only_witness_serves_nothing`. Its script stops at the refused `recover`, and has been deleted.
