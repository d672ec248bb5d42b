# Objects that had once been repaired evicted for every later repair

**Found by.** An independent test of the core (model-run), as a lead.

**How it showed.** In a story, one of four full lent disks was forgotten. Repairs and evictions then followed each other without end.

**Cause.** An object that had ever lost a copy for good stayed marked so. When a lent disk later evicted one of its copies, that repair too evicted as a put does.

**Fix.** The mark goes when a copy is evicted from an object that has all of them. Increments record that, since version 6 of the snapshot's contents.

**Tests.** `objects_that_were_once_repaired_do_not_evict_each_others_lent_copies_for_ever`, `an_eviction_from_an_object_that_was_repaired_is_no_loss_in_snapshots_or_increments`.
