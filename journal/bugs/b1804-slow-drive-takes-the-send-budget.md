# B1804: a slow drive held up reads from the node's healthy one

**Found by** an independent test of B1317's fix (model-run).

**How it showed.** With 480 readers on a drive that made 5 reads a second, gets from the other drive stalled for 1 to 2 s.

**Cause.** All drives shared one budget for unsent chunks, and reads took it before they waited for their drive.

**Fix.** Each drive has its own, and a lane that waits for one goes on with the others.

**Test.** `chunks_that_wait_on_one_drive_take_no_memory_from_the_readers_of_another`. A stalled reader stands in for the slow drive.

**Cost.** The bound is 768 MiB for each disk.
