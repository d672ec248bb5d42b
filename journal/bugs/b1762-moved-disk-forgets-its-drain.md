# B1762: a drained disk that was moved by copying took puts again

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** Under its new id it was not draining.

**Cause.** A drain belongs to an id.

**Fix.** A file's first mount under a new id is logged with a drain, if its former id has one.

**Test.** `a_drained_disk_that_is_moved_by_copying_stays_drained`.

**Cost.** A backup from before a drain is drained too, until that is cancelled.
