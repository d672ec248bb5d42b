# B810 and B813: a diverged master was sent a snapshot that it could not use

**Found by** the simulator, with `--turn-back` 10000030 and 11125904, on the product's code of cce27b73.

**How it showed.** After `recover`, a returning master stayed `recovering` until it restarted, or until later snapshots deleted the one being sent (B810).
If the winner needed two such masters for its first commit, it led for ever with no primary, and a second `recover` did nothing (B813).

**Cause.** Only a snapshot from after the recovery displaces a history that was given up. A leader that had heard a recovery's number took the others
for masters that give way before it had committed one. It sent its older snapshot, they declined it, and it sent the same one again.

**Fix.** A diverged master can follow only a leader that has committed a later recovery. Until then it is sent nothing, and a leader that needs it steps down.
A transfer that began before the recovery starts over. In B813's case the operator runs `recover` once more.

**Tests.** `masters_that_return_before_a_recovery_has_committed_catch_up` and `a_recovery_that_cannot_commit_does_not_keep_an_operator_out`.
Four drafts of the first passed without the fix. It failed once its load was stopped, so that no later snapshot was taken.
