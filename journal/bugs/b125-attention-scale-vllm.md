# A changed attention scale was in no key

**Found by** the model that fixed the keys' other gaps, by reading, and then shown on two real servers.

**How it showed.** A call to vLLM's workers negated a layer's `impl.scale`, and an unchanged server loaded that server's state.

**Cause.** The keys follow modules, and vLLM keeps attention's scales in an object that is no module.

**Fix.** That object's floats are watched as buffers are, so one that a step first works out changes no key.

**Test.** `test_a_buffer_written_in_place_changes_the_keys[negate_attention_scale]` in `test_vllm_weights.py`.

**Cost.** None to speak of.
