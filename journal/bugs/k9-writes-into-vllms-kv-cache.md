# K9: state that the user's code had overwritten was saved, and `any_connector` shared wrong state

**Now a case of B24, under [the engines' contract](../engines-contract.md).** Such a program caches nothing without a `model_id`. The counts and checksums that are described below are gone.

**Found by** the project's own records, as stated limits. A script showed the first on a real engine (model-run).

**How it showed.** A program cleared one block between two steps of a prefill. The prompt was saved, and its hit gave another answer.

**Cause.** Only a write that also cleared the canary was seen. And with `any_connector`, the plug-in stored keys that leave out adapters, embeddings and weights.

**Fix.** Where a program holds the engine, the worker compares torch's count of writes to the KV cache between steps, and takes any change for a lost cache.
`any_connector` now holds only in LMCache's own tools. In a server such keys are not stored, and the log says why once. No keys change, since nothing loads the unmarked ones any more.
A program that did write between steps needs a new `model_id`: nothing in its old keys tells it from one that did not.

**Tests.** `test_nothing_is_saved_on_top_of_a_block_that_the_program_wrote_to` and `test_nothing_is_stored_for_lmcaches_own_connector_even_if_the_operator_allows_it`.

**Cost.** Engines that reach LMCache through its own connector get nothing from kvkeep.

**Writes that torch does not count.** A review (model-written) refuted our argument that nothing could see one through `.data` between two steps.
Where a program holds the engine on the CPU, the direct connector now takes a checksum of each block as the step that fills it ends. It drops a save unless all of the request's full blocks still match.
The test is `test_nothing_is_saved_on_top_of_a_full_block_that_changed_uncounted`. Each save reads its request's whole context within the step, at 2.7 GB/s on one loaded core.
To look for false alarms, the sums and the check of [B1988](b1988-int8-hides-a-nan.md) were once forced on in whole servers. The suites of models and hybrids still passed under both releases.

A first try summed all of the running requests' blocks before and after every step, which would also cover blocks that are not full. It made a decoding step 3.4 times as long, 515 ms against 151
(SmolLM2-135M, 8 requests of 900 tokens, one run each). With the kept form the median step took 154 ms, in a stretch with no save.

**What is left, and why.** An uncounted write is still saved in these cases. `write_into_vllms_kv_cache.py`, last in 4de68609, shows the first.

| Case | Why |
|---|---|
| The block is not yet full, or holds a recurrent state | vLLM writes to it in each step. Seeing it costs sums at every step |
| It is undone before the save compares the block | The sums are compared only for a save, and as a block leaves a window |
| On a GPU, or behind LMCache | It was not built. On a GPU each step would wait for its sums, and none was at hand to try |
| It comes within the step that fills the block | No fix exists. vLLM's kernels write to the same memory at the same time, and only computing the block again would tell |

Such code is the user's, so the server shares nothing without a `model_id`, and then only with servers of that name ([B24](b24-what-no-rule-closes.md)).
