# B814: a log that had been mended twice lost its entries at every start

**Found by** the simulator, with `--packed --keeps --encrypt` 10560496 at cce27b73.

**How it showed.** A master's log was damaged several times, and it caught up each time. At its next start, with no new damage, it said again that its files were damaged.
Another master had been emptied meanwhile, so the group needed an operator. Entries that only those two had stored would have been lost.

**Cause.** Damage splits the log into unbroken runs, and only the first is of use. A start gave each record to the run that was written last, among those that hold the position
it follows. After a second hole, that was a run from behind the first hole. So all that the master stored from then on joined a run that it could not use.

**Fix.** A record joins the run that begins earliest. Runs that share a position agree on everything before it.

**Test.** `a_log_that_has_been_mended_twice_opens_whole`. Without the fix it opens 19 of 30 entries.
