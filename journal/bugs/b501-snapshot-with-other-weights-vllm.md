# B501: a snapshot that linked to other weights passed for its commit (vLLM)

**Found by** an independent test of the keys (model-run). [The fix for `HF_HUB_OFFLINE`](../inspect-only-to-refuse.md#splits-in-a-fleet) caused it, and no release has it.

**How it showed.** `model.safetensors` in a snapshot of the Hub's cache was linked to another file of that cache, such as a fine-tune's. It got the identity of the base model's commit.
So did a snapshot that lacked its index. No whole server was run that way.

**Cause.** Each file was compared with the name of its link's target. That says what a file holds, and not which commit it belongs to.

**Fix.** Each file is compared with the list of the commit's files that the Hub's client keeps in `trees/`, and a listed index must be there.

**Tests.** `test_a_snapshot_with_a_link_to_other_weights_in_the_hubs_cache_is_not_its_commit` and the test before it in `test_core.py`.

**Cost.** A cache that has no such list is known by its files, so its offline servers share with each other and not with online ones.
