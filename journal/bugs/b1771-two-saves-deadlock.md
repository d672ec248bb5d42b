# B1771: two saves waited for each other for good (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** One save's pass waited for a lock of the program's. The thread with that lock waited for its own turn to hold the others.

**Cause.** The wait for a turn did not end when the hold was given up.

**Fix.** A first mend passed the tester's script. Then [the hold was undone](b76-changes-inside-generate.md), and its tests went with it.

**Cost.** B76 is open again.
