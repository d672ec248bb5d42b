# B1695: a connector that wrote over a local hit's blocks got its state saved (vLLM)

**Found by** an independent test of real servers (model-run).

**How it showed.** vLLM's `ExampleConnector` loaded an adapter's state over a prompt's shared head. A later request built on that, was saved, and its hit gave wrong tokens.

**Cause.** Only the blocks after the local hit were taken to be of unknown origin.

**Fix.** All of the prompt's are, and running requests that begin with the same block are not saved either.

**Test.** `test_nothing_is_saved_on_a_head_that_another_connector_may_have_written_over`. It has no running request.

**Cost.** After another connector's load, no request that hits that first block in vLLM's own cache is saved until a reset. That already held if the load began at the first block.
