# B87: forgetting the dead node before the restart, as advised, could still drop everything

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** One node of two was forgotten while the other was down. At the masters' next start every object was dropped.

**Cause.** The forgotten disk kept its seat until the other had stored the change, so the roll call could never reach a majority.

**Fix.** A disk that was forgotten before the doubt has witnessed nothing since. Where such disks leave no majority, the call needs every other
witness. Counting the forgotten as heard would not do: of three with one forgotten, one could change the seats and the other end the call.

**Tests.** `a_witness_that_was_forgotten_before_a_restart_is_not_awaited`, and the model's searches with `forget`. This first form let a removed value return: see [B113](b113-forgotten-witness-returns.md).
