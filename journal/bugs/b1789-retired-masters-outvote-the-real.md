# B1789: retired masters outvoted the real ones

**Found by** an independent test of the fix for B1590 (model-run).

**How it showed.** After two full changes of masters, a new client that listed three retired, running ones and a real one was `UNAVAILABLE`.

**Cause.** B1590's fix took any two groups with no common member for a cluster and its trial.

**Fix.** Masters of one history are kin, whatever their members. [B1715](b1715-diskless-trial-stops-workers.md) has the rule and its cost.

**Test.** `retired_masters_do_not_outvote_those_that_went_on_with_their_history`. The script showed the bug before the fix, and not after.
