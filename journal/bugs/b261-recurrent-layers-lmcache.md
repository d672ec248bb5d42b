# B261: LMCache stored wrong state for recurrent layers

**Found by** an independent test of the fixes of the adapters (model-run).

**How it showed.** With LMCache's defaults for a GPU, LFM2 loaded 768 tokens of a prompt, where no state had been kept, and answered wrongly.

**Cause,** by reading. vLLM keeps a recurrent state only at a few places, and LMCache stores whatever block a request's table has at each chunk's end. That may be the null block.
The connector took it that LMCache skips those, but it does so only if all of an object's groups are null.

**Fix.** A model with recurrent layers runs without the cache there, and the log says so. Storing only the states that vLLM offers would not do: by default one object holds all of a chunk's
layers, so the attention of the chunks before a state could not be stored. kvkeep's own connector caches these models.

The rule is wider than what was proved. With `--separate-object-groups` or the other transfer mode, that prompt missed. But some hits of LFM2 differed there too, by vLLM's own CPU
kernel for RoPE ([B307](b307-cpu-rope-kernel-vllm.md)), and the engine does not know the server's flag. Qwen3-Next, engine-driven, answered rightly but for one of 505 answers under faults, which did not repeat.

**Test.** `test_a_model_with_recurrent_layers_runs_without_the_cache` in `test_lmcache.py`.

**Cost.** Those models, which the manual listed as untested, get no hits through LMCache, nor from its own memory.
