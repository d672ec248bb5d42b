# B109: `recover` emptied the cache beside an intact majority, if one master had moved

**Found by** an independent test of the fixes of the masters (model-run).

**How it showed.** One master was dead, one folder ran at a new address, and the survivor still had its old list. In 3 of 5 runs the survivor went on alone.

**Cause.** [B56's](b56-restoring-folders.md) fix counted a member's folder only at an address in the master's own `--masters`.

**Fix.** It counts at any address.

**Test.** `a_survivor_counts_a_moved_master_that_its_own_list_lacks`.

**Cost.** None.
