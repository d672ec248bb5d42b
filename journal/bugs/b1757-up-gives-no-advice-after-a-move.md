# B1757: `up` said nothing when a moved folder hid every object

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** After `mv` to another file system, gets and puts were `UNAVAILABLE`, and only `status` said why.

**Cause.** The disks were copies, so the roll call stalled. That takes a lease, and `up` had looked only once, before it.

**Fix.** `up` watches the roll call to its end, and prints the advice. The commands are still needed, since a move looks just like a backup that is put back.

**Test.** `on_copied_disks_it_says_what_to_run`.

**Cost.** None.
