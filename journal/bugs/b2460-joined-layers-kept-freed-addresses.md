# B2460: joined layers kept the addresses of memory that had been freed

**Found by** reading `Joined` before using it for the NaN scan (model-read). No engine was seen to meet it.

**Cause.** Layers with a storage each are moved through one view of raw addresses, which was made once. A program that releases the KV cache by resizing its storages, and then restores it, gets other memory.
The canary noticed that and was planted again, but the view stayed, so saves copied freed memory. vLLM's usual cache is one storage, and did not take this path.

**Fix.** `Joined` compares the layers' addresses at each use, and makes its view again.

**Test.** `test_layers_are_found_again_after_their_memory_was_released`.
