# B367: a standby never got past the snapshot that it had installed

**Found by** a long run of the simulator (model-run) at 23b9104: one of 100,000 seeds, and none of 100,000 with `--turn-back`. It was not seen on real processes.

**How it showed.** Of five masters, one was frozen, demoted, and thawed. It installed a snapshot, was sent the same snapshot again 14 ms later, and had applied nothing more 22 s after that. No answer was wrong.

**Cause.** Its refusal of an earlier append arrived after its acknowledgement of the snapshot. The Raft library believed the refusal, went back past what had been acknowledged, and asked for the snapshot again.
The standby's answer to that moved nothing on, so the transfer lasted until the primary had replaced the file.

**Fix.** The primary ignores a refusal of what that boot of the standby has acknowledged.

**Test.** `a_refusal_that_arrives_after_the_snapshot_does_not_strand_the_standby` failed without the fix. The simulator's seed, 99055, passed with it.

**Guessed wrongly.** The first idea was to take a newer snapshot for such a standby, which would have hidden the cause. The first test kept the primary busy, which frees the standby, and passed without the fix.

**Cost.** None.
