# K8: a held location gave a removed value

**Found by** an independent test of the documented limits (model-run).

**How it showed.** `read_into` and `read_prefix` gave a value that had been removed, had expired or was purged. It took no fault.

**Cause.** They went straight to the node or the local cache. A node hears of a removal later, and a local cache never does.

**Fix.** Both look their keys up again first, and read only if a key still holds the object that was located. The second half of a `get` still uses that call's own lookup.

**Test.** `a_held_location_is_read_only_while_its_key_holds_that_object`. The simulator no longer excuses such a hit from `read_into`.
Tests of a node's own checks used `read_into` to pass the masters by. They now use the second half of a `get`, and so does `kvkeep chaos race`.
`a_prefix_that_was_located_before_a_purge_leaves_no_local_copy` asserted that the purged value was read, and now asserts that it is not.

**Cost, and what is left.** Each `read_into` and `read_prefix` takes one more round trip to a master, and is `UNAVAILABLE` while there is none.
A review found that the simulator still excuses `read_prefix`, and the chaos checker `read_into`. The test of a purge above no longer covers a read that is under way as the purge arrives.
An engine's load of 20 batches makes 21 lookups, where it made one. The test that counts them now expects that.

`encrypted_runs_keep_every_promise` required a forged chunk in three of its 60 seeds, of which only a quarter have peers. After these fixes, blocks of 60 seeds gave 0 to 7.
That requirement now lies in a second test, which gives the same seeds peers, and gets 12.
