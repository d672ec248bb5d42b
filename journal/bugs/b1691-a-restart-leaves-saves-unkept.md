# B1691: a node's restart left a server's saves unkept for good

**Found by** an independent test of real servers (model-run).

**How it showed.** Nodes restarted under a vLLM server with `keep`. After another tenant's flood, 11 of 800 prompts were gone.

**Cause.** The keep is a call of its own, and was tried once. It is declined while the block's node is away.

**Fix.** It is asked for again, with growing waits, for up to ten minutes. A limit, a shorter time to live or a missing block ends that at once.

**Test.** `test_a_save_is_kept_though_its_node_is_away_when_the_keep_is_asked_for`.

**Cost, and what is left.** `declined_keeps` counts such a keep only when it is given up. At most 4,096 wait in a process, and they are lost if it stops. A request's own keep is tried once, and its reply says what was kept.
