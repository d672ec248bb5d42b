# B1203: a hit that covered a pruned video gave wrong tokens (vLLM)

**Found by** an independent test of vLLM's connector (model-run).

**How it showed.** With `--video-pruning-rate`, a second server loaded 256 of 350 tokens and was wrong from its first token.

**Cause.** vLLM corrects the positions after a video only as it gathers that video's embeddings, which a hit skips.

**Fix.** Under pruning with M-RoPE, names end before the first medium. They end one token earlier still: by reading, vLLM looks for the token that opens the medium among those that it computes. Images go through the same code.

**Test.** `test_positions_that_a_caller_or_a_pruned_video_shifts`.

**Cost.** Such a server caches no image or video.
