# B287: a drain beside puts briefly passes the quota

**Found by** an independent test of the last fixes (model-run). **Open.** It is what remains of [B254](b254-drain-passes-the-quota.md).

**How it showed.** A lender at its quota kept two copies of each object, and went on putting while a node was drained. `status` briefly showed 50.07 MB of a quota of 48.

**Cause, by reading.** `Gate::admit` settles the charge, and whether the new copy replaces the draining one, when the copy is ordered. If the lent copy is evicted while the new one is on its way,
the new one counts, though it was charged nothing and replaces nothing.

**Weighed, and not tried.** Deciding what it replaces when the copy is proposed would narrow the gap, but an eviction that is in the log and not yet applied would still slip through.
The state machine would have to decide it.

**Script.** `tests/known_bugs/disks/drain_beside_puts_passes_the_quota.py`.
