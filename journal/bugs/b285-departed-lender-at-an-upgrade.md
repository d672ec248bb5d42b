# B285: a lender that left under 0.3.0 stopped its tenant's puts after the upgrade

**Found by** an independent test of the last fixes (model-run). It came with [B244](b244-last-lender-at-an-upgrade.md)'s fix.

**How it showed.** With no node, one lender left for good and another ran. After the upgrade every put was `UNAVAILABLE` until the first was forgotten. Nothing was lost.

**Cause.** The lenders that left last always count as expected, since the log does not say when it ended. A majority of all those expected could end the roll call, so a majority had to mount before a put. One of two is none.

**Fix.** That wider panel still ends the call, but no longer sits. It was there only for the old log's values, and since [B286](b286-one-lender-vouches-for-an-old-backup.md)'s fix each of those has its own disk as a witness.

**Tests.** `a_lender_that_left_before_an_upgrade_holds_up_no_put`, and the model's search with a `backup_panel` and a `second_panel`.

**Cost.** B286's: the departed lender's own keys wait until it is forgotten. Puts still wait for a majority of the lenders that were in service, or if none was, of those that left last, as after any restart.
Puts that this bug refused can now be undone by restoring a backup from 0.3.0 and then the newer folder: see [B330](b330-what-an-earlier-release-removed.md).

**Guessed wrongly.** The best lead had seemed to be the time at which the old log ended. The log does not have it, since its clock moves only while objects expire.
