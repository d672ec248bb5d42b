# B201: a recovery among masters of parted histories could commit nothing

**Found by** a new random test of the consensus crate, with many forced elections. It was not tried on real processes.

**How it showed.** In 67 of under 600 seeds the masters had no primary, or had not agreed on a history, long after all had met. In the last, a master deleted the snapshot that it had just been sent, and stopped.

**Cause.** In part that of [B132](b132-two-recoveries-meet-unnoticed.md). Besides, a forced election made voters of all masters within reach. One that had applied another history needs a snapshot of the new term,
and there is none until something has committed, which needed that voter.

**Fix.** A master whose history has been given up is no survivor, unless all within reach are such. It joins as a learner. An order that it gets is passed on to the others.

**Test.** `however_masters_were_recovered_they_agree_on_one_history_once_all_meet`. 600 seeds pass. In about one of a hundred, a recovery that never committed leaves `master_diverged`, which the next `recover` ends.

**Cost.** None measured.
