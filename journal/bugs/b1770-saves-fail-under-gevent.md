# B1770: saves failed under gevent (transformers)

**Found by** an independent test of the fix of B76 (model-run). It was never released.

**How it showed.** 8 of 20 plain saves stored nothing.

**Cause.** The hold gave the thread's ident to `pthread_getcpuclockid`. Under gevent that is a greenlet's address.

**Fix.** A first mend passed the tester's script. Then [the hold was undone](b76-changes-inside-generate.md), and its tests went with it.

**Cost.** B76 is open again.
