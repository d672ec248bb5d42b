# B349: a clone fetched from its original past its write budget

**Found by** reading B93's fix, and then shown on the real programs.

**How it showed.** A clone whose budget allowed 24 objects in 5 s fetched 100.

**Cause.** A fetch was charged to the budget, and never asked it.

**Fix.** It waits, as a repair does.

**Test.** `a_fetch_from_a_displaced_file_waits_for_the_write_budget`.

**Cost.** The original lingers for that long.
