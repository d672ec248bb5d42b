# B1771: two saves waited for each other for good (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** One save's pass waited for a lock of the program's. The thread with that lock waited for its own turn to hold the others.

**Cause.** The wait for a turn did not end when the hold was given up.

**Fix.** It now does, and that save stores nothing new.

**Test.** `test_two_saves_end_although_one_needs_a_lock_that_the_other_has`.

**Cost.** Both saves miss, after 2 s.
