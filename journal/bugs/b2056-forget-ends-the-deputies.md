# B2056: forgetting a lost witness stopped a cluster that its deputy had kept serving

**Found by** an independent test of [B2005's fix](b2005-a-wiped-witness-renews-the-far-side.md) (model-run), which caused it.

**How it showed.** A machine with a master and the only witness was lost. The operator forgot that witness and started another, as `status` advised. Every get and put then stopped.

**Cause.** The log names deputies for the host of a seated witness, so they went with it. Its vacant seat no longer renewed the lease.

**Fix.** While only deputies keep the lease, `forget` refuses a witness, and says to start or remove the absent master first.

**Test.** `the_only_witness_is_not_forgotten_while_a_deputy_keeps_the_rest_serving`, which failed before the fix. The tester's script, with that step added, served throughout.

**Cost.** Those two commands must now come in that order, and `status` does not say so.

**Rejected.** The primary could keep the deputies that the absent master knew of. But a new primary would have to learn those from somewhere, and a mistake there lets both sides serve.
