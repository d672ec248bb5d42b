# B1317: stalled readers took a node's memory without bound

**Found by** an independent stress test (model-run).

**How it showed.** 1,200 paused clients with one read each took a node from 55 MiB to 1.1 GiB.

**Cause.** The scheduler gives a stalled reader's turn to the next, and the chunks that were read for it stay for 10 s.

**Fix.** All lanes share 768 MiB for each drive's chunks that wait to be sent, and queue for it. For each lane that waits, the session that has been blocked longest is closed, if that is over half a second.

**Test.** `stalled_readers_take_bounded_memory_and_others_still_read`.

**Cost.** Each I/O of a read takes and returns a permit. Readers that stall together hold the others up by about half a second for each 1,500. The budget counts data: a buffer may be up to twice that,
and with credentials a blocked lane holds one more chunk.
