# B231: a purge left the bodies of objects that were being moved

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A large put came while a purge committed. `purge` exited 0, and 300 to 700 KB of the tenant's bodies were still in the disk.

**Cause.** Moves were planned before the purge applied and ordered after it. The dead objects were copied under a generation above the purge's, and the eraser passed over those.

**Fix.** A dead record is never moved. The put waits for it to be swept away.

**Test.** `no_object_is_moved_out_of_a_purges_way`.

**Cost.** None.
