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

## A tensor derived from the change

**How it showed.** By reading, and then in a test: a step derived a second tensor from a changed buffer or weight, a call restored only the source, and the server had its first keys again.

**Fix.** Each tensor that a step writes is noted with a digest of the whole model at that time. While any such digest differs from today's model, it is in the keys.

**Test.** `test_a_tensor_that_a_step_derived_from_a_change_outlasts_it`.

**Cost.** Nothing tells scratch space from a derived tensor. So after a change, a server with unlisted scratch space shares only with those that had the same
earlier model, until a step has written it again and the prefix cache is reset. `test_a_tensor_to_which_steps_write_changes_no_key` shows that, and now frees its tensor at its end.
