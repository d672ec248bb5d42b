# B1520: a worker died of SIGSEGV at a normal exit

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** With the packaged wheel, a process crashed whenever a daemon thread was in a call as it exited. An unclosed `BackgroundSaver` was enough. A wheel that GCC had linked did not.

**Cause.** Before 3.14, Python ends such a thread with `pthread_exit`, which unwinds it with libgcc_s. Zig had linked the module against its own unwinder, so Rust's frames passed one unwinder's state to the other.

**Fix.** `scripts/package` links the module against the system's libgcc_s, which manylinux allows. The program and the image are unchanged.

**Test.** `test_a_worker_exits_cleanly_while_a_daemon_thread_is_in_a_call` failed on the old wheel. CI runs it on the packaged one.

**Cost, and what is left.** It costs nothing.
