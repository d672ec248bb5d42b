# B1525: closing a queue in a signal's handler hung the worker

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** A SIGTERM came while `poll` copied hits into tensors. Its handler closed the queue, and never returned.

**Cause.** The check of a tensor's type called `str`, which runs pending handlers. The call's buffers were locked at that point, and `close` locks them too.

**Fix.** The check calls the type's own method, which runs no handler. Nothing else that is asked of a plain tensor runs Python code.

**Test.** `test_a_signals_handler_waits_until_the_tensors_are_filled`, which failed before the fix.

**Cost, and what is left.** A subclass of `Tensor` whose methods are written in Python can still run a handler there.
