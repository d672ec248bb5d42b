# B1016: a master lost a healed log again at each restart

**Found by** an independent sweep of the simulator's seeds, and shown on real processes (model-run).

It is [B814](b814-twice-mended-log.md), whose entry has the cause, the fix and the test. The tester's script passes with that fix.
