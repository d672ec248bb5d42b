# B791: vLLM's log of a failed step held keys that open encrypted objects

**Found by** reading what vLLM does with a connector's metadata. It was never released.

**Cause.** When a step raises, vLLM logs its input. It hides the prompts, but prints every field of the connector's plan. That has each chunk's name, the key space and some whole keys, and forgetting a salt does not undo those.

**Fix.** A `Transfer` shows only its group and blocks, in its `repr` and in vLLM's `anon_repr`.

**Test.** `test_what_vllm_logs_of_a_failed_step_opens_no_object`.

**LMCache's metrics** were labelled with the salt's digest, which with a prompt's tokens makes its keys. The plug-in now cuts that label to 12 digits as each value is recorded.
The test is `test_vllm_hits_through_our_connector_and_feeds_the_dashboard`. A label can no longer be pasted into LMCache's quotas. Its plan in vLLM's log was [B824](b824-small-leads.md).

**What is left, and why.** KV events and LMCache's traces hold tokens and salts. Both are off by default. The engine publishes its own events with or without kvkeep, and a router can
match a prompt only by those fields. So hiding them in kvkeep's events would break routing and hide nothing.
