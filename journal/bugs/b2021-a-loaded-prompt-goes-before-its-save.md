# B2021: a prompt is evicted between its load and its next turn's save

Fixed in 0.6.0. **Found by** an independent test that recorded clients' requests (model-run), in 43 of 214,868 saves.

**How it shows.** The conversations that are being read outgrow the cache. One is loaded, and evicted before its next turn is saved. That turn is `SAVED` and does not load.

**Cause.** A load protects nothing, and a save does not say whether it needs its parent. With 100 ms between load and save in a flooded cache, 506 of 2,450 prompts were cut before the save was sent.
Six more were cut in or just after it, which fits evictions that were in the log already. Those were not traced. One worker whose conversations fit lost none in 800 saves, even beside a flood.

**What failed.** A load was made to hold its chain for a second, as a save under way does. The script still lost a prompt, after 1,442 turns against 1,070, in one run of each.
A likely cause is that a small cache then holds nearly everything, so eviction falls back on its last resort. 18 stories failed too, among them those of fair turns and of keeps on full disks.
The other ways out are those that [B470](b470-stepped-save-loses-its-head.md) rejects.

**Fix.** A load now only puts its chain last in each sample, for two seconds, so a search always finds victims. If the chain goes all the same, the save is `DECLINED`.
See [whole subtrees](../whole-subtrees.md).

**Tests.** `a_prompt_that_was_just_loaded_outlasts_older_ones_that_promise_more`, and those of B470.
