# LMCache saved sliding-window blocks that vLLM had dropped

**Found by** an independent test of the clients and connectors (model-run).

**How it showed.** Gemma 3 with `eager_prefetch`. A chat's first turn was in vLLM's cache and nowhere else. After the second turn,
another server loaded 1,024 tokens and answered wrongly.

**Cause.** A hit in vLLM's cache has the null block before its last window. LMCache stored the prompt from its start, and leaves
out only chunks that are null throughout, so the chunk in which the window begins held the null block's bytes.

**Fix.** Each store starts after the last chunk that lacks a block which a hit at its end would need.

**Test.** `test_a_store_leaves_out_chunks_whose_needed_blocks_were_dropped` in `test_lmcache.py`. It uses no server: the case on
real servers takes an outage and a minute, and was rerun outside CI.

**Cost.** Such a prompt's first chunks stay out of the cluster until a server computes them.
