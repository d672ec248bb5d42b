# K9: state that the user's code had overwritten was saved, and `any_connector` shared wrong state

**Found by** the project's own records, as stated limits. A script showed the first on a real engine (model-run).

**How it showed.** A program cleared one block between two steps of a prefill. The prompt was saved, and its hit gave another answer.

**Cause.** Only a write that also cleared the canary was seen. And with `any_connector`, the plug-in stored keys that leave out adapters, embeddings and weights.

**Fix.** Where a program holds the engine, the worker compares torch's count of writes to the KV cache between steps, and takes any change for a lost cache.
`any_connector` now holds only in LMCache's own tools. In a server such keys are not stored, and the log says why once. No keys change, since nothing loads the unmarked ones any more.
A program that did write between steps needs a new `model_id`: nothing in its old keys tells it from one that did not.

**Tests.** `test_nothing_is_saved_on_top_of_a_block_that_the_program_wrote_to` and `test_nothing_is_stored_for_lmcaches_own_connector_even_if_the_operator_allows_it`.

**Cost.** Engines that reach LMCache through its own connector get nothing from kvkeep.

**What is left, and why.** A write within a step, or one that torch does not count, as through `.data` or a kernel. vLLM's own kernels write to the same memory in the same way
and at the same time, so nothing records who wrote a value. A checksum of each block would see changes after its step, but most prompts are computed and saved in one step.
Only computing the block again would tell. Such code is the user's, so the server shares nothing without a `model_id`, and then only with servers of that name ([B24](b24-what-no-rule-closes.md)).
