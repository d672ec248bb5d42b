# Some of vLLM's weights were in no key

**Found by** an independent test of the connectors for vLLM and LMCache (model-run). Shared memory was a stated limit.

**How it showed, and the fix.** Each gave a second server wrong tokens.

| What changed | Fix |
|---|---|
| The second checkpoint from which Ultravox reads its language model | Workers report each source and pattern that the loader reads. All files count but documents and tokenizers |
| A parent folder or a second link, during the start | Every folder and link on the way to each file is checked. So is a Hub branch that moved |
| A buffer, by a call to the workers | Buffers and tensor attributes are checked with the parameters |
| A weight in shared memory, by another process | Nothing is cached while a weight is shared |

**Cause.** The keys named one folder's top level and the parameters, and assumed that every change comes as a call.

**Tests.** `test_weights_count_wherever_the_model_reads_them` and `test_a_release_that_is_switched_during_the_start_is_noticed` in
`test_vllm_config.py`. `test_a_buffer_written_in_place_changes_the_keys`, `test_a_tensor_to_which_steps_write_changes_no_key` and
`test_nothing_is_cached_while_another_process_can_write_a_weight` in `test_vllm_weights.py`.

**Cost.** More files are hashed at the start. A reset or an unknown call makes one more call to the workers, which sums their
buffers. A server that shares its weights' memory has no cache.

**Guessed wrongly.** That a list of names could tell buffers from scratch space. vLLM's models have hundreds of scratch tensors
under every kind of name, and each that the list missed would have ended sharing. So a server accepts what changed while only
steps ran.

That times alone show a switch, too. They miss a mount, and a renamed parent that is then written to, and every stricter rule
took busy folders for switched ones. So the model's inode is also noted when vLLM first imports the connector.

**What is left.** That note is not made under `--disable-hybrid-kv-cache-manager` or its opposite, nor for a second engine in
one process, where the times still count. Adapter slots that a call writes to directly are not checked.
