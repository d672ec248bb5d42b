# B1806: a small load left a busy local cache for a slower node

**Found by** an independent test of B1310's fix (model-run).

**How it showed.** Beside large loads from the same folder, on a busy machine, 99 of 200 small loads with a `recompute_rate` were whole. Before that fix 199 were.

**Cause.** After a quarter of its time a load gave the folder up. It can't tell by then whether the folder is hung or only busy, so any such limit loses in one of the two cases.

**Fix.** It asks the node then, and the folder goes on reading. The first to finish a block gives it, and a node's refusal leaves the block to the folder.
Both may fill one buffer, so each chunk has a lock and is filled once. The folder is given up only by the call's timeout, as for any load.

**Tests.** `as_root_a_load_that_is_soon_due_takes_whichever_is_quicker_of_a_slow_folder_and_the_node`, which failed first, and the stories in `local_cache.rs`. The simulator's local cache now answers beside a node's read too.
The tester's script depends on the machine's load, and did not show the bug in one run before the fix.

**Cost.** Such a load may be read twice. Every load with a rate and a local cache takes one more lock for each chunk, which was not timed.
