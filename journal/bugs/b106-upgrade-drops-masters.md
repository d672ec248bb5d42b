# B106: the Kubernetes guide's upgrade stopped a group that had grown

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** The guide grows the masters with `--set`. Its upgrade to a new wire protocol then started three of five, which waited for ever.

**Cause.** That step gave only `values.yaml`, so Helm dropped every `--set`. It was prose, which no test ran.

**Fix.** The step uses `--reset-then-reuse-values`, and is a block that a test follows.

**Test.** `test_an_upgrade_to_another_wire_protocol_keeps_a_grown_group`.

**Cost.** None.
