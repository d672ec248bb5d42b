# B24: patched and foreign code was missing from the keys (shared code, SGLang, transformers)

- **Found by** an independent test of the SGLang and transformers adapters (model-run). The manual named a part of it.
- **How it showed.** A patch under `no_grad` or `partial`, a helper function, a global or a class attribute changed the state and not the keys. In
  SGLang, so did a buffer that is not persistent.
- **Cause.** Code was trusted by the package of its outermost wrapper, and followed no further than its own bytecode. SGLang hashed `state_dict()` alone.
- **Fix.** Wrappers are followed to what they wrap, and each function in the model's classes, their files and `torch.nn.functional` is recorded. The user's
  code is followed into all that it names, and needs a `model_id` where that leads out of sight. Installed packages count by their files. SGLang hashes
  buffers and tensor attributes, and looks for the user's code in all of its files. transformers also puts a fixed prompt's state in the keys, through a note in the cluster.
- **The note's id** is the digest of the state that it holds, not a random number. Both are safe when the note is evicted, but with the digest
  an equal machine finds the old blocks again, and a server that can't read the note has a safe name for its own state.
- **Tests.** From `test_a_patch_counts_however_it_is_wrapped` to `test_states_within_a_few_roundings_…` in test_transformers_origin.py, and
  `test_a_users_model_needs_a_name_and_counts_by_all_its_tensors` (test_sglang_origin.py).
- **Cost.** Every key changes. Servers with module classes of the user's own need a `model_id` to share.
- **Left.** SGLang runs no probe: that would mean driving every rank's model runner from outside the scheduler, on kernels that could not be run.
  [Patches by installed packages](b24-patched-code-vllm.md#patches-by-installed-packages-vllm-and-sglang) says what covers them, and what is left.
