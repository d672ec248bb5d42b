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

## A switch that the note missed, and adapters' slots

**How it showed.** That note was not made under `--disable-hybrid-kv-cache-manager` or its opposite, nor for a second engine in one process. And a call that
scaled an adapter's slot changed no key. Each gave a second server wrong tokens.

**Fix.** A vLLM plug-in takes the note as each executor starts, for the model, its draft, second checkpoints and the links in their folders. A reload takes its own.
Files without a note are not trusted, so the tensors count. Each worker keeps checksums of the slots and of each adapter's own tensors, as vLLM left them, and
compares them at each inspection and before vLLM fills a slot. An adapter that fails is not cached until it is loaded again.

**Tests.** `test_a_parent_that_is_switched_and_then_written_to_is_noticed` in `test_vllm_config.py`, which now starts an executor under each flag, and
`test_an_adapter_that_a_call_has_written_to_is_not_cached` in `test_vllm_weights.py`.

**Cost.** Every vLLM in the environment imports kvkeep. With a `VLLM_PLUGINS` that leaves it out, local weights are known by their tensors, and on the CPU not shared.
Filling a slot sums all slots twice, and an inspection sums every adapter in memory. That was not timed.

**Considered.** Stricter times in place of a plug-in. They take a busy folder in a busy parent for a switched one, and still miss a mount.
