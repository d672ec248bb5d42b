# B74: a passing read error emptied a sole master's cache

**Found by** an independent test of the masters' fixes (model-run). It came with the fix of [B10](b10-master-saves-not-durable.md), and was never released.

**How it showed.** One sector at the log's end could not be read at one start. The master went on without confirmed entries, and all 300 objects missed from then on.

**Cause.** A failed write leaves an unreadable tail on ext4, so every such tail was taken for a torn write.

**Fix.** A master whose write fails cuts its log back before it stops. A sole master refuses to start on an unreadable tail. In a group it still counts as torn, since the others have the entries.

**Tests.** `an_unreadable_tail_counts_as_torn_only_if_other_masters_have_it` and `a_failed_write_leaves_no_tail`.

**Cost.** If the cut fails too, a sole master needs its file system mounted again.
