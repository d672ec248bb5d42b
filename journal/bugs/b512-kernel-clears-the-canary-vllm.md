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

A pool that only just fits the longest request would hang that request, so it gives no block, and the mark stays in the null block. There the fault remains, with its warning. The same holds for kinds of KV cache that only LMCache takes.
That part is open, and `tests/known_bugs/engines/null_block_of_a_tight_pool.py` shows it. By reading, `--max-model-len auto` can make such a pool when memory is what limits the length.
The block could be lent back once a request comes within a block of the limit. That would move the mark while steps and saves are under way, and was not built.

**Test.** `test_a_kernel_that_clears_the_null_block_stops_no_save` in `test_vllm_memory.py`, and `test_the_canary_takes_no_block_that_the_longest_request_needs` in `test_vllm_requests.py`.

**Cost.** One block. The check is now one stack of views that are made once: with 80 layers on a CPU, 15 to 25 µs against 462 to 776, in three alternating runs.
