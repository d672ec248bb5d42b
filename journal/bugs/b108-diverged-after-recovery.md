# B108: `recover` beside a diverged master ran four times and failed

**Found by** an independent test of the fixes of the masters (model-run).

**How it showed.** Two folders were restored, and the third master was `master_diverged`. `recover` worked, and exited 4. With that master stopped, the advice to run `recover` never ended.

**Cause.** The problem was listed until a snapshot was on its way. [B107's](b107-recover-ends-too-soon.md) loop took that for a new alarm.

**Fix.** A master whose history has already been given up is no longer listed.

**Test.** `after_two_old_disks_the_master_with_the_lost_history_is_not_taken_for_a_follower`.

**Cost.** None.
