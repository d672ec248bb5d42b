# B2011: `recover` ended before a witness had shown its mark

**Found by** the script for [B2008](b2008-a-master-recovered-from-a-snapshot.md) (model-run).

**How it showed.** The log had no objects, and the only node was a witness. `recover` said that it had kept the cache, and a moment later `status` said `history_lost`.

**Cause.** The command waited for the disks that store objects, and `status` lists the others apart. With objects, the roll call makes it wait anyway.

**Fix.** It waits for both kinds to mount.

**Test.** `a_recovery_waits_for_a_witness_where_no_node_stores_objects`. It failed before the fix, in a first form that asserted on `status` alone.

**Cost.** With a witness down, the command can take a lease longer.
