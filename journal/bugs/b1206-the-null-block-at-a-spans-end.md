# B1206: Llama 4's null block was stored and served (LMCache)

**Found by** an independent test of vLLM's connectors (model-run).

**How it showed.** A prompt that ended where an attention span does loaded 511 of 512 tokens and gave wrong ones.

**Cause.** A store was trimmed by what the token after a chunk needs, which at a span's end is nothing. But after a hit of a whole prompt, vLLM computes the last token again.

**Fix.** It is trimmed by what the chunk's last token needs.

**Test.** `test_a_store_leaves_out_chunks_whose_needed_blocks_were_dropped`. It now asks vLLM's own managers, as its stand-in's window was one token too long.

**Cost.** Behind LMCache, models with windows or spans have new keys.
