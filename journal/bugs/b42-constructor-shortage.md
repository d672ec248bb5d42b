# B42: the constructor raised the wrong exception in a shortage

**Found by** an independent test of the clients (model-run).

**How it showed.** Short of threads or descriptors, a client with a disk or a local cache raised `DiskError`, `ConfigError` or a panic, in place of `ResourceError`.

**Cause.** Every failure of the client's own server was given one kind, and the threads that open disks were started with a call that panics.

**Fix.** A failure whose cause is a shortage is named so, in reading credentials too, and those threads' start can fail.

**Test.** `test_a_constructor_that_meets_a_shortage_says_so`.
