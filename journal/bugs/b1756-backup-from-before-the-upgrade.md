# B1756: a whole cluster's backup from 0.4.0 passes for the original

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** Put back as new files, it served 30 of 30 removed values.

**Cause.** 0.4.0 writes no stamp, and a file with none counts as an original.

**Fix.** The file says that it has no stamp, and the masters judge it. It is a copy if their log shows that a later release has fenced that disk, or if it would vouch for folders that are themselves copies.
The log's note of such an election now says that they were, and is repeated until the roll call ends. A device, or a file with no birth time, now stores a stamp that means unknown.

**Tests.** `a_whole_cluster_that_is_put_back_from_0_4_0_serves_nothing_without_an_operators_word` and `a_disks_backup_from_0_4_0_is_a_copy_once_its_original_has_been_upgraded`.

**Cost.** If most masters' folders are restored or copied during the very stop in which the nodes are upgraded, the witnesses take new ids, and `--masters-are-current` is needed once.

**Wrong guesses.** A zero stamp did not always mean 0.4.0, and the recovery benchmark's files took new ids. Folders from before 0.4.0 all count as copies, so the rule leaves out their logs, or their upgrade would need an operator.
A node that still runs 0.4.0 says nothing, and is believed as before.
