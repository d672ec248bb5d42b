# B285: a lender that left under 0.3.0 stops its tenant's puts after the upgrade

**Found by** an independent test of the last fixes (model-run). **Open.** It came with [B244](b244-last-lender-at-an-upgrade.md)'s fix.

**How it showed.** With no node, one lender left for good and another ran. After the upgrade every put was `UNAVAILABLE` until the first was forgotten. Nothing was lost.

**Cause.** `expected` in `heirs.rs` always counts the lenders that left last, since the log does not say when it ended. A majority of all those expected must mount before a put, and one of two is none.

**Weighed, and not tried.**

- Undoing B244's fix brings back a loss of objects, which is worse than this outage.
- Letting puts go on with the lenders in service alone would let the larger panel end a later roll call of the same folder without having seen them.
- Leaving out departed lenders that hold nothing would help only if they had saved nothing.
- The best lead: leave out those that went dormant long before the first entry after the upgrade. A backup that is restored later must name the same disks, so the time has to come from the old log itself.

**Tests.** `a_lender_that_left_before_an_upgrade_holds_up_no_put` is expected to fail. `tests/known_bugs/witnesses/departed_lender_stops_puts_at_upgrade.py` needs 0.3.0's programs, so CI does not run it.
