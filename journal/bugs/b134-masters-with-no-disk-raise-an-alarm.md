# B134: masters that could confirm nothing raised a false alarm

**Found by** an independent test of the masters' fixes (model-run).

**How it showed.** Two masters were cut off from the third and from every node. `recover` passed, and on healing `history_lost` cost all that had been saved since.

**Cause.** A leader that had once served counted as serving until it stalled.

**Fix.** It counts only while it hears an open disk. What it confirmed before is judged by when it last wrote, as for a master that has stopped.

**Tests.** `masters_that_had_no_disk_left_by_the_recovery_are_no_rival`.

**Cost.** A part that served after the recovery and lost its disks before the two met is now noticed by the clocks alone.
