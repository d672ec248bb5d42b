# B2172: a prompt's last recurrent state ends no chunk (vLLM)

Open. **Found by** an independent test of the fix of B2110 (model-run). It was there before that fix, and costs only misses.

**How it showed.** vLLM 0.36 ran LFM3 on a CPU, with an FP8 cache that the windows skip. Two of four prompts hit only on their third run. `last_state_ends_no_chunk.py` shows it.

**Cause,** by reading. The recurrent blocks hold 128 tokens, and a chunk 256. vLLM keeps a state at the prompt's last multiple of 128, and we save one only at a chunk's end.

**Not fixed.** It was found too late for an attempt. The connector would have to ask vLLM for a state at the last chunk's end, as it does where prompts part.
