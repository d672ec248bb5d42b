# B791: vLLM's log of a failed step held keys that open encrypted objects

**Found by** reading what vLLM does with a connector's metadata. It was never released.

**Cause.** When a step raises, vLLM logs its input. It hides the prompts, but prints every field of the connector's plan. That has each chunk's name, the key space and some whole keys, and forgetting a salt does not undo those.

**Fix.** A `Transfer` shows only its group and blocks, in its `repr` and in vLLM's `anon_repr`.

**Test.** `test_what_vllm_logs_of_a_failed_step_opens_no_object`.

**What is left.** LMCache's metrics are labelled with the salt's digest, as the docs say. Its plan in the same log was [B824](b824-small-leads.md).
