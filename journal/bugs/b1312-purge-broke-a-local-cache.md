# B1312: a purge broke a local cache's folder for good

**Found by** a review of the code (model-run).

**How it showed.** After some purges, every call on a small local cache failed, and no new worker could open it.

**Cause.** An erasure logs a size of zero, and then the old size. If the log turned over between the two, its next file had room for no record. A second sharer could also read the zero, and write it back.

**Fix.** Every file of the log has room for the smallest cache's records. A sharer that finds no pages restores the size that the folder asks for.

**Test.** `an_erasure_leaves_a_working_cache_wherever_the_log_turns` and `sharers_that_erase_at_once_leave_the_cache_its_size`.

**Cost, and what is left.** A worker of 0.4.0 that shares the folder can still meet the bug.
