# B1309: idle peers took every descriptor of a worker

**Found by** an independent test of the clients (model-run).

**How it showed.** Each reader that had been referred to a worker kept its connection. The worker could then open no file.

**Cause.** A worker's server took seven eighths of the process's descriptors, as a node's does.

**Fix.** Unless it [lends a disk](b1610-lender-turned-readers-away.md), it takes at most a quarter, and its client half. When it is crowded, the longest idle session makes way, and any that is idle for 20 s is closed.

**Test.** `test_idle_readers_leave_a_worker_its_descriptors`, which failed before the fix.

**Cost, and what is left.** A reader whose session was closed dials again.
