# B1710: `status` advised `resume` while a witness could still vouch

**Found by** the simulator (`--upgrades`, seed 46), once other changes had moved its seeds (model-run).

**How it showed.** Two earlier roll calls had lost their witnesses, and a third was still listening. The operator took the advice of `status`, and `resume --drop-hidden` dropped the third one's objects too.

**Cause.** `resume` decides for every roll call, and one hopeless call was enough for the advice.

**Fix.** `status` gives that advice only once no call that can be heard is still listening.

**Test.** That seed of `servers_that_are_put_back_as_an_upgrade_finishes_break_no_promise` failed before the fix. There is no story of its own, so later changes will move the seed.

**Cost.** The advice can come a lease later.
