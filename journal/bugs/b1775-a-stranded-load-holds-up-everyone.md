# B1775: a stranded load held up every request (LMCache)

**Found by** an independent test of the fix of K18 (model-run). It was never released.

**How it showed.** The server stalled within the load of a prompt that took over half of the blocks. A request of 20 tokens then waited too.

**Cause.** The long request went back to the head of the queue, and no longer fitted.

**Fix.** A load is stranded only while the other blocks can hold the longest request. Otherwise its request waits alone, as before.

**Test.** `test_loads_are_stranded_only_while_the_longest_request_still_fits`.

**Cost.** K18 stays open for a KV cache that small.
