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
A review (model-written) pointed out that the server could write into a buffer that the weights never get, so the bug is open and not beyond repair.
The `engine_driven` mode is such a design, and with it the update was answered during a stall. But it can't be made the rule: vLLM failed to start against a server in LMCache's default mode, which rejects such a worker.
A buffer of our own within the default mode was not built. The server knows one set of tensors for each worker, so stores would pass through it too. It would take GPU memory that vLLM has already
budgeted, and its copies would have to be ordered with two processes' streams, which only a GPU could prove.
Two more waits could be ended, and were not: a reset that comes before the load is given up, and the wait before a step in a model whose new blocks vLLM clears.
