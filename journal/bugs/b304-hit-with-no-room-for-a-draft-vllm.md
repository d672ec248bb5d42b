# B304: vLLM stopped for good on a hit that it could never admit

**Found by** an independent test of the connectors (model-run).

**How it showed.** The KV cache just held one longest prompt, and the n-gram draft was as long as a block. A prompt near that length was answered as a miss. As a hit it was never scheduled, nor was any request behind it.

**Cause.** vLLM starts a load only if a decoding step's blocks are free beside the loaded ones. Here 28 and 2 were more than the 29 that it had, and the connector offered the same load at every step.

**Fix.** If vLLM finds no room for a load although every block is free, the request is computed. That needs no copy of vLLM's arithmetic, and holds for both connectors.

**Test.** `test_a_hit_that_leaves_no_room_for_a_draft_is_computed` in `test_vllm_models.py`.

**Cost.** Such a prompt gets no hit, where a shorter load might have fitted.
