# A large object was not repaired among small holes

**Found by.** An independent test of the core (model-run).

**How it showed.** An object of 6 MiB lost one of its two nodes. The third disk was half empty, in small holes, and `status` called it full. A second loss took the object.

**Cause.** A repair that may evict nothing only looked for room that it could take at once. Holes were joined only on the path that goes on to evict.

**Fix.** If a disk has the bytes to spare, the repair takes its turn at joining holes as a put does. If that fails, it still evicts nothing.

**Test.** `the_repair_of_large_objects_joins_holes_and_evicts_nothing`.
