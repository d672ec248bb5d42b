# B224: a changed attention window was in no key

**Found by** an independent test of the connectors (model-run).

**How it showed.** A call to vLLM's workers set `impl.sliding_window`, and an unchanged server loaded that server's state and answered wrongly.

**Cause.** [B125](b125-attention-scale-vllm.md)'s fix watched only that object's floats.

**Fix.** All its plain settings and tensors are watched.

**Test.** `test_a_buffer_written_in_place_changes_the_keys[narrow_window]` in `test_vllm_weights.py`.

**Cost.** None to speak of.
