# B113: a forgotten witness that started again let a removed value return

**Found by** an independent test of the second fixes of the witnesses (model-run). [B87](b87-forget-before-restart.md)'s fix caused it.

**How it showed.** Of two nodes, both down, one was forgotten, and the sole master was backed up. The forgotten node started again and alone witnessed a
remove. On the backup the other node alone ended the roll call.

**Cause.** The call assumed that a forgotten disk witnesses nothing more, but the disk kept its seat and could mount under its old id.

**Fix.** Forgetting a disk leaves its seats vacant. If it returns it is seated like any new disk, with the panel's agreement. `Forget` is a new kind of
log entry, so that an older log is applied as it was. The simulator and the manual no longer excuse this case.

The same assumption had a second hole, found by reading and then shown in the model. Forgotten disks count as agreeing to a new panel, so most of the
nodes' seats, or half of the lenders', can do so with no live disk's knowledge. The call now passes over vacant seats only if they are just half of the nodes'.

**Tests.** `a_witness_that_was_forgotten_and_returns_has_no_seat_until_the_other_agrees`, and the model, which fails with `ForgottenKeepSeats` and with
`VacantSeatsAreNeverAwaited`. The tester's script now stops at its remove, which is `UNAVAILABLE`.

**Cost.** With two nodes, one that was forgotten and returns can't witness until the other is back, or forgotten too.
