# B1582: a worker aborted at exit while a daemon thread was in a generator

**Found by** an independent test of the packaged wheel (model-run).

**How it showed.** 14 of 40 normal exits ended with SIGABRT.

**Cause.** Before 3.14, Python ends a daemon thread by unwinding it. The native module was running the generator, and its frames can't be unwound there.

**Fix.** Python gathers all keys and buffers before the native module sees them. A put copies each buffer that does not come in a list or a tuple, as it is yielded.
Otherwise a generator that fills one tensor again and again would have begun to save its last block under every key. One that fills a `bytearray` already did (B1583), and no longer does.

**Test.** `test_a_worker_exits_cleanly_while_a_daemon_thread_is_in_a_call` and `test_each_block_is_copied_before_the_next_is_made`.

**Cost, and what is left.** A put from a generator copies its buffers. The native module still calls a tensor's
methods, so by reading the same abort is possible if one of those releases the GIL just then.
