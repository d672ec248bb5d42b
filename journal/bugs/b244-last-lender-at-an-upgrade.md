# B244: the last lender to stop was the only witness at an upgrade from 0.3.0

**Found by** an independent test of the third fixes of the witnesses (model-run). [B111](b111-backup-from-before-the-upgrade.md)'s fix caused it.

**How it showed.** With no node, five lenders of 0.3.0 stopped, the last within a lease of the master. All but that one returned after the upgrade. Everything was hidden, and `forget` dropped it.

**Cause.** Only the lenders in service became witnesses. The log does not say when it ended, so those that went dormant just before can't be told from those that left days ago.

**Fix.** Those in service are one panel, and together with those that left last they are another. Either ends the upgrade's roll call. Both had to witness, which caused [B285](b285-departed-lender-at-an-upgrade.md).

**Went wrong.** At first either ended later calls too. The model refuted that (`EitherPanelForEver`): the larger panel can agree to leave with marks that a later backup already has.
Later calls hear the lenders that were in service.

**Test.** `a_log_that_names_no_witnesses_calls_its_own_disks`, and the model. That test fails if only the lenders in service are called.

**Cost.** The tenant's puts wait until most of those in service have mounted, or the rest are forgotten. A further restart before that `forget` is [B162](b162-last-lender-to-stop.md).
If all the lenders stopped before the masters, most of those that left within the last minute must return, or the objects stay hidden as after any restart.
