# B286: one lender of three vouches for a backup from 0.3.0

**Found by** an independent test of the last fixes (model-run). **Open.** It is what remains of [B111](b111-backup-from-before-the-upgrade.md).

**How it showed.** With no node, 0.3.0's master was backed up while one lender of three was in service. That one stopped, and the other two returned. After the upgrade they witnessed a remove.
The backup was restored, only the first lender mounted, and the removed value was a hit.

**Cause.** The lenders that an old log has in service can end its roll call by themselves (`seat_heirs`). That is sound for whatever follows from that very log.
But 0.3.0 changed who was in service with no witness, so a later log of it can seat other disks altogether.

**Weighed, and not tried.** A call that needs a majority of all the expected lenders would close this case. But a plain upgrade beside a departed lender, as in
[B285](b285-departed-lender-at-an-upgrade.md), would then hide every object, and `forget` would drop them. And the value would still return if 0.3.0 had gone on with lenders that the backup never knew.
The only full rule that we see is to trust no lent object of a log from 0.3.0, which empties such a cache at its upgrade.

**Tests.** `an_old_backups_roll_call_hears_a_witness_of_each_later_remove` is expected to fail. `tests/known_bugs/witnesses/one_lender_of_three_vouches_for_an_old_backup.py` needs 0.3.0's programs, so CI does not run it.
