# B1110: a keep whose first buffer was declined kept nothing before it

**Found by** independent tests of runs and of clients' records (model-run).

**How it showed.** A turn was saved with `keep`, and the write budget declined it. The cached turns before it were not kept, and were evicted.

**Cause.** The client asked to keep the keys up to its last stored buffer, and so none if it had stored none.

**Fix.** It asks at least for the keys before its first buffer.

**Test.** `a_keep_whose_first_buffer_is_declined_keeps_the_blocks_before_it`.

**Cost.** One more request in that case.
