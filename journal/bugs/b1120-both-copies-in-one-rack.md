# B1120: after a cancelled drain, both copies went to one rack

**Found by** an independent sweep of the simulator's seeds, and shown on real processes (model-run).

It is [B811](b811-cancelled-drain-hides-a-rack.md), whose entry has the cause, the fix and the test. The tester's script passes with that fix.
