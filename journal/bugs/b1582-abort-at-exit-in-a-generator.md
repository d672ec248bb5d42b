# B1582: a worker aborts at exit while a daemon thread passes a generator

**Found by** an independent test of B1520's fix (model-run).

**How it showed.** 14 of 40 workers ended with SIGABRT at a normal exit, while a daemon thread was in `put_many` with a generator of buffers. With a list, none did.

**Cause.** The generator runs beneath Rust's frames. Before 3.14, Python ends the thread there by unwinding, which those frames do not allow.

**Fix.** **Open.** Listing the buffers in Python first would avoid it. But a tensor is copied as it is yielded, and a generator that reuses one would then save wrong bytes.

**Test.** `tests/known_bugs/open.txt` has its script.

**Cost, and what is left.** The same test noted that `Client.put_many` saves the last block under every key if a generator refills one `bytearray` (B1583). That changes a buffer during its call, which the manual forbids. It can't be told from saving one buffer under several keys.
