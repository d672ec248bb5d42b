# B76: a change inside `generate` was saved, or gave wrong tokens on a hit (transformers)

- **Found by** an independent test of the fixes to the clients and adapters (model-run).
- **How it showed.** A wrapper of `generate` turned an adapter on for the call: its state was saved as the base model's, and it loaded the base model's.
  So it went with a subclass, a wrapper that replaced tokens, another thread's `disable_adapter`, and a patched `prepare_inputs_for_generation`
  that edited the cache under `inference_mode`.
- **Cause.** The guards judged the model and the prompt outside the outermost `generate`, and skipped each step's checks unless a list of
  known callbacks said that the caller's code ran inside. The list was short, and no list can name another thread.
- **Fix.** The list is gone. `generate` is shown an empty cache, and each forward pass takes from the loaded prefix what fits its own model and inputs.
  Only passes that are checked before and after are saved. Decoding steps are not checked, so `save` computes the output's blocks again in one checked pass.
  Within a checked pass, another thread reports a switch of PEFT's layers, and checks the model before it runs it.
- **Tests.** test_transformers_generate.py, from `test_a_wrapper_of_generate` to `test_a_model_that_returns_all_logits_hits`.
- **Cost.** Measured once, in CPU time on one thread of a loaded machine, with a Llama of 135M parameters. A `save` that recomputed 114 tokens took 0.85 s, against 0.02 s before, after a
  `generate` of 9.5 s. It needs a second copy of the cache. The sum of the weights comes before the first token, and not after the last: about 0.07 s. Ten tokens with a
  logits processor took 0.92 s, against 2.44 s. A chunked prefill computes one token of each loaded chunk. A thread that runs the model during another's checked pass pays for a check.
- **Considered.** Checking every decoding step is simpler, but its two looks took 98 ms beside a step of 52 ms, so a hit would seldom have paid.
- **Edits by hand.** Another thread could still write to a weight and restore it within one pass, and Python has no hook on that. Now the other threads' CPU clocks show whether
  any ran. If one did, `save` computes the blocks again, reading each tensor from a copy that must have the right checksum. Unless that pass ran alone, it must also agree with the first.
  The tests are `test_another_thread_edits_the_model_by_hand_within_a_pass` and `test_only_a_pass_beside_a_running_thread_is_computed_again`.
  In a program whose threads run meanwhile, each saved block is computed once more, one such pass at a time, and compiled code in the whole process runs eagerly during it. If a pass in `save` fails, its blocks are left out.
- **What is left.** A setting or a function that another thread changes and restores within both passes, to the same effect. A script in tests/known_bugs shows it.
  Saving nothing beside a running thread would end that, but a threaded server would then always miss.
  A `generate` that was bound before the first `PrefixCache`, and is called directly, shows the guards only the tokens after the prefix.

Two needless misses went with it. Qwen2.5-VL's `rope_deltas` was in the keys, though the guards see the positions that it shifts. So were a flag of the compiler's, and the class's guard
within a compiled model. The tests are `test_a_vision_model_saves_and_hits_at_its_first_call` and `test_compiled_models_of_one_process_share`.
