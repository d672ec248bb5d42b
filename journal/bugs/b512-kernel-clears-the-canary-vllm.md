# B512: a kernel of Qwen's cleared the canary, and saves stopped

**Found by** reading vLLM's FlashInfer prefill for gated delta-net layers, and copying its write to the CPU's path.

**How it showed.** After one long prompt, no request that shared a system prompt was saved until a reset.

**Cause.** [B18](b18-state-that-was-not-computed-vllm.md) assumed that nothing writes zeros to vLLM's null block. That kernel does so on purpose.

**Fix.** The mark is in the last block, which the scheduler takes out of vLLM's pool.

| Option | Verdict |
|---|---|
| Marks at both ends of the null block, of which one must survive | Not built. It is another guess at what kernels write |
| Allocate a block and never free it | Not built. vLLM resets its cache only if no block is in use, and its usage would never be 0 |
| **Remove the last block, and lower the pool's count** | Chosen. The last row of a tensor is no request's, however many kernel blocks make one of vLLM's |

A pool may only just fit the longest request, as with `--max-model-len auto`. At first such a pool gave no block, and kept the fault.

| Option for that pool | Verdict |
|---|---|
| Have vLLM allocate one more block | Not built. It takes a patch of each release's planner, and 0.36 sizes the cache twice |
| Restore the mark after each step, or compare a sample of all blocks | Not built. Either could miss a real loss |
| **Lend the block to a request that has all the others** | Chosen. The mark is in the null block meanwhile. Afterwards vLLM's prefix cache, which holds only that request, is reset. So the kernel can cost only that request's last saves |

Kinds of KV cache that only LMCache takes keep the mark in the null block. LMCache's connector takes no model with those kernels.

**Test.** `test_a_kernel_that_clears_the_null_block_stops_no_save` in `test_vllm_memory.py`, and `test_the_canary_takes_no_block_that_the_longest_request_needs` in `test_vllm_requests.py`.

**Cost.** One block. The check is now one stack of views that are made once: with 80 layers on a CPU, 15 to 25 µs against 462 to 776, in three alternating runs.
