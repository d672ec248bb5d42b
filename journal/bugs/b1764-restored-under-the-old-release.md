# B1764: a restore in place under 0.4.0 hides objects at the next upgrade

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** A backup from before the upgrade was written over every file, and 0.4.0 served it. At the next upgrade each disk took a new id, and `status` showed `history_unconfirmed`.

**Cause.** The files' attributes still say that they were written over, which is true. 0.4.0 does not clear them.

**Fix.** A second attribute holds the last mount that the file had under 0.4.0 when it was first stamped. No backup from before the upgrade has a later one. So a file with no stamp and a later mount
has been served by 0.4.0 since, and counts as the original.

**Test.** `a_file_that_was_written_over_is_a_copy_unless_0_4_0_has_served_it_since`.

**Cost.** One more attribute, written once.

**Left open in 0.5.0.** An older backup, on which 0.4.0 has not yet passed that mount, still counts as a copy, and the advice in `status` brings the objects back (`tests/known_bugs/stamps` of 0.5.0).
Ignoring the attribute in every file with no stamp would end that, since [copied folders](b1756-backup-from-before-the-upgrade.md) now refuse such a witness. But masters on a drive's snapshot would then
believe a backup that is caught today, and a wrong answer is worse than one command.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): a cluster rolls only from 0.5.0, so 0.4.0 never serves its disks again. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `what_is_saved_after_a_backup_was_put_back_under_the_last_release_survives_the_upgrade`. Its script and control pass from 0.5.0. The script has been deleted.
