# B246: a fleet of lenders that had once shrunk to one never changed its seats again

**Found by** an independent test of the third fixes of the witnesses (model-run). An attempt at [B162](b162-last-lender-to-stop.md) caused it.

**How it showed.** With no node, three lenders shrank to one, three new ones came, and the oldest left. Removes failed throughout, a restart hid everything, and `forget` dropped it.

**Cause.** The last two kept their seats, and both had to agree to any newcomer.

**Fix.** The attempt was undone, since this takes only plain scaling. Test: `a_fleet_of_lenders_may_shrink_to_one_and_grow_again`.

**Cost.** B162 stays open.
