# B1803: a load that began with `locate_prefix` was lost in a master's pause

**Found by** an independent test of B1310's fix (model-run).

**How it showed.** With the master paused for 0.8 s, 6 of 6 loads that were due in 3.4 s ended empty after half a second. The engines all load this way.

**Cause.** B1310's fix gave half a second to every lookup that has no buffers to tell its size.

**Fix.** Such a lookup lasts until a load of the expected size is due, and at least half a second. The adapters give that size. Otherwise each key counts as the largest block that the client has saved or found.
The guess alone would have failed a new worker's first load.

**Tests.** `test_a_prefixs_lookup_outlasts_a_pause_if_its_load_is_due_later` and `a_lookup_may_take_until_a_load_of_the_expected_size_is_due`, which fails without the fix.

**Cost.** A client that has met large objects waits longer for a small one's lookup than that is worth, though never past its timeout.

Run alone, 6 of 6 such loads are now whole. The tester's script runs a `load_prefix` beside each, and then 5 of the 12 loads, of both kinds, were cut short in a debug build at a load average of 120. With 0.4.0's release build 1 of 24 was.
By reading, that is the rule for overload: a node with a queue drops reads that are over 400 ms behind.
