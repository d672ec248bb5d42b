# B1742: after one lender's pause, its tenant's keeps no longer moved to the nodes

**Found by** an independent test of the fixes of K4 and B1670 (model-run).

**How it showed.** Long after the pause, each healthy lender of that tenant had 1 of its 15 kept blocks moved, and the rest left with it.

**Cause.** The paused disk counted as one that nodes can't reach, for good, and so cast doubt on its tenant's others.

**Fix.** A failure counts only against its own disk, only if that is not silent, and for ten seconds after its last trial.

**Test.** `a_lender_that_nodes_once_failed_to_fetch_from_has_its_later_keeps_moved`.

**Cost.** Behind a firewall, keeps of a lender's own blocks wait for up to two seconds in every twelve.
