# K18: a request waited for as long as LMCache's server stalled within its load

**Found by** the project's own records, as a stated limit. A script showed it on real servers (model-run).

**How it showed.** The server was stopped as it wrote into vLLM's blocks. After 40 s the request still waited.

**Cause.** The server may write to those blocks whenever it runs again, so the load could not be reported as ended.

**Fix.** The worker now reports such a load as failed and stranded. The scheduler takes its own reference to the blocks, and the request is computed in others.
They return to the pool once the server has left them. Resets of the prefix cache work meanwhile.

**Test.** `test_a_load_that_ends_late_keeps_its_blocks_and_holds_up_no_request`.

**Cost.** The KV cache is smaller by those blocks during the stall. If the longest request would not fit in the rest, this one still waits (B1775).

**What is left, and why.** A sleep or a weight update still waits. It may unmap that memory or lend it to the weights, and no process can take back another's mapping.
To go on would risk wrong weights, and kvkeep must not kill a server that it does not own. The `engine_driven` mode has no such wait.
Two more waits could be ended, and were not: a reset that comes before the load is given up, and the wait before a step in a model whose new blocks vLLM clears.
