# A changed table went back under the unchanged model's keys

**Found by** an independent test of the fixes for vLLM and LMCache (model-run). It noted the added tensors by reading.

**How it showed.** A call gave a bfloat16 model another RoPE table, in float32. After a request and a reset of the prefix cache the
server had its first key space again. It gave wrong tokens from the old state, and an unchanged server gave wrong tokens from the new.

**Cause.** vLLM's next step casts the table and stores it again. `Tables` took whatever a step changed for scratch space, and made it part
of what the first key space stands for, even if a call had changed it before. And a tensor that a call added was taken for one that a layer
derives at its first use, so neither it nor later writes to it were in any key.

**Fix.** When anything but a step changes, adds or removes a tensor, its digest goes on record, and the keys cover that record. Steps never
alter it. It ends only when the tensor is again what the first key space stands for.

**Tests.** `test_a_change_still_counts_after_a_step_has_rewritten_the_buffer` and `test_a_tensor_that_a_call_adds_counts_by_its_contents` in
`test_vllm_weights.py`. In `test_a_tensor_to_which_steps_write_changes_no_key` a step now makes the scratch tensor, as one from a call must count.

**Cost.** Scratch space under an unlisted name, once a call has written to it, gives the server other keys until it restarts. So does a dummy step's
write to it between a call and the next request. In a program's own process, a tensor that a layer first derives after the start changes the keys once.

**What is left.** By reading: if a step derives a second tensor from a changed one, and a call then restores only the first, the second is not noticed.
