# B1858: a silent copy ended a read that another copy could have served

**Found by** `a_read_moves_on_from_a_frozen_node`, which failed once on a busy machine.

**How it showed.** With its processes paused at random for up to 0.7 s, that test's read was `UNAVAILABLE` in 6 of 370 runs. Four of them were traced.

**Cause.** A read ended as soon as its last untried copy was silent or overloaded. But a pause of the primary brings a failover, after which the healthy disk is closed for a moment.
In one run it had refused the read as not open. In three the key had been located with only the frozen node's copy.

**Fix.** The key is looked up again if another copy failed for a reason that may pass. After a silent node it also is if a copy was hidden, or the list is from an earlier call.

**Tests.** `a_copy_whose_session_broke_is_tried_again_though_the_other_is_silent_or_overloaded`, which failed first, and `a_read_from_a_silent_node_finds_a_copy_whose_disk_has_opened_meanwhile`.
Under the same pauses 295 of 300 runs then passed, and none failed as before. The other five were all under way when the shell that had started them exited, and three of them name the SIGHUP that ended a master.

**Guessed wrongly.** [B1855](b1855-a-new-session-gets-too-little-time.md) was the suspect, but four of the six failures came after its fix. Pausing only the healthy node failed no run until the pause was 2.2 s.

**Cost.** Such a read takes at least one more lookup before it is `UNAVAILABLE`.
