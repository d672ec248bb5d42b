# B18: state of unknown origin was saved (SGLang, transformers)

- **Found by** an independent test of the SGLang and transformers adapters (model-run).
- **How it showed.** A decode server on new weights served one request from a prefill server on old ones, and a plain server then
  answered from the old weights' state. In transformers, a cache that was edited under `inference_mode` was saved, and so was state
  from weights that a caller's loop wrote through `.data` and restored within a block.
- **Cause.** SGLang's backend took all in the cache for its own. transformers relied on torch's write counter, which counts neither
  kind of write, and read the weights only at a block's end.
- **Fix.** A decode server saves nothing, and requests whose media another server encodes get keys of their own. transformers sums the
  cache after each call, and checks it before the next and in `save`. Wherever the caller's code runs between steps, it checks the cache
  and the weights at each step.
- **Tests.** `test_a_decode_server_saves_nothing_that_it_was_sent` (test_sglang_origin.py), `test_an_edit_of_the_cache_that_torch_does_not_count`
  and `test_weights_that_are_written_and_restored_within_a_block` (test_transformers_origin.py). Remote encoders have no test.
- **Cost.** Decode servers add no pages. A caller's own loop reads the weights and the cache twice more for each token. A plain `generate`
  reads the cache a few more times in all.
- **Considered.** One checksum for each block, compared only in `save`, misses an edit that is undone after the next call has built on it.
