# K12: `status` named a lagging master late

**Found by** the project's own tests of [slow voters](../slow-voters.md).

**How it showed.** When a standby's link slowed, up to 8 MiB had to cross it before `status` named that master. Meanwhile it took clients' lookups, and briefings lengthened its queue.

**Cause.** A standby judged its lag only from heartbeats, and those wait behind the log.

**Fix.** Every message already bears its sender's clock. The standby adds up how much further apart messages arrive than they were sent, and lags once its leader's have waited for 2 s.
It counts only the time for which it was awake, so neither master's stall passes for a queue. The echo of its own clock bounds the sum, so a difference in rates does not add up.

**Test.** `it_is_named_while_what_was_sent_before_its_link_slowed_is_still_crossing`.

**Cost.** A standby that gets old messages when a partition heals lags until they have passed.

**What stays.** If the other standby dies in that time, polls and votes must still cross the same queue. That takes two faults.
