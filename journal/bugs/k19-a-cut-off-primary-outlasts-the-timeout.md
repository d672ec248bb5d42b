# K19: the way round a cut-off primary took longer than a call's timeout

**Found by** an audit (model-run).

**How it showed.** When clients or nodes lost only their way to the primary, calls were `UNAVAILABLE` for about 7 s. The default timeout is 5 s.

**Cause.** Three waits followed each other: 4 to 5 s to give the link up, 1.5 s in case of an election, and a direct dial that had to fail.

**Fix.** Once the primary has left a ping unanswered for a second, the process opens a tunnel beside the link. It does so only if no other master claims to lead and a standby hears the primary.
If the primary answers there first, the link is at fault and is closed. That is 2 to 3 s after the cut.
Giving every link up sooner was not built, since a primary that is only slow would lose its mounts and reservations.

**Test.** `a_call_that_begins_as_the_primary_is_cut_off_is_answered_through_a_standby`, which failed first.

**Cost, and what is left.** A primary that keeps its lead while it answers no ping for a second gets one more handshake from each such process. That was not tried at a fleet's scale.
A node that is cut off is silent from 0.9 s until its tunnel opens, which took 2.8 s in one run. Meanwhile its objects are hidden, and a remove that needs it as a witness is `UNAVAILABLE`. Until then the primary can't tell it from a dead node.
Only one standby is tried early. An independent test (model-run) also cut off one standby, and some calls then still ran out of time in 2 of 3 cuts.
