# B205, B206: connectors in one `MultiConnector` hid the loss of the KV cache from each other

**Found by** an independent test of the adapters (model-run), as a lead, and then shown on vLLM 0.32 and 0.36. B206 was found by reading, while fixing that.

**How it showed.** A program emptied the KV cache, and a call to the workers followed. The first connector saved nothing, and the others saved state that was
computed on the emptied blocks (B205). Of two connectors with the same masters and tenant, a call such as `sleep` waited only for the second's saves (B206).

**Cause.** All watch one canary, and the first to find it dead planted a new one. And each put its methods on the worker under a name made of the masters and
the tenant, over any that was there.

**Fix.** Whoever finds the canary dead ends every sibling's transfers and tells it of the loss, before it plants. A method is added to an earlier one of its name.

**Tests.** `test_vllm_siblings.py`.

**Cost.** None to speak of.
