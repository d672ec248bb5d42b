# B1210: checkpoints that differed in paged-out experts shared state (SGLang)

**Found by** an independent test of SGLang's backend (model-run).

**How it showed.** Under `--enable-paged-experts` two such servers showed one key space, and the second answered wrongly.

**Cause.** A layer's parameters hold only its resident experts. The rest lie in an object that is no module.

**Fix.** The host's copy of all experts is hashed in place of the slots. The three flags that put weights in files or in another library need a `model_id`, and end sharing at an update. Those were found by reading, and have not been run.

**Test.** `test_experts_that_are_paged_out_are_in_the_keys`.

**Cost.** A start hashes all experts. A server with one of those flags no longer starts without a `model_id`.
