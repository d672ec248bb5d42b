# B1761: `up --nodes 1` waits 10 s at each start after a return to 0.4.0

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** Every object was hidden for that long.

**Cause.** The `up` of 0.4.0 does not start the second witness, and a roll call gives it a lease to speak.

**Fix.** None in the code, since the released program makes that choice. The guide to upgrades says to forget that witness.

**Test.** None.

**Cost.** One command on the way back.
