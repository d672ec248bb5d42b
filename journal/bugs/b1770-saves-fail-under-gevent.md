# B1770: saves failed under gevent (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** 8 of 20 plain saves stored nothing.

**Cause.** The hold gave the thread's ident to `pthread_getcpuclockid`. Under gevent that is a greenlet's address.

**Fix.** It goes by the kernel's id of the thread.

**Test.** `test_a_greenlet_saves`, which stands in for gevent.

**Cost.** None.
