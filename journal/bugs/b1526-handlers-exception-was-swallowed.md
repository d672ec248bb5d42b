# B1526: a signal's exception was blamed on the tensors

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** A handler raised an ordinary exception during a load into tensors. `poll` swallowed it and lost the results, and `load_prefix` raised `InvalidBufferError` in its place.

**Cause.** That of [B1525](b1525-handler-deadlocked-a-queue.md).

**Fix.** The same.

**Test.** The same.

**Cost, and what is left.** The same.
