# B1406: a save that was cut anew lost its packing

**Found by** an independent test of runs (model-run).

**How it showed.** A save of 514 small blocks made 512 objects.

**Cause.** The client joined the loose blocks of neighbouring runs, and cut them all by the least limit. The last run's was one block.

**Fix.** It joins only those with the same limit. The primary also no longer gives a limit of one to the runs past a chain's room.

**Test.** `a_limit_on_one_run_does_not_cut_its_neighbours`.

**Cost.** None.
