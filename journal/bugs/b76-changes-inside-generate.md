# B76: a change inside `generate` was saved, or gave wrong tokens on a hit (transformers)

**Closed by [the engines' contract](../engines-contract.md),** which replaced the second pass that is described below. The script became `test_a_class_that_is_restored_between_two_calls_to_torch`.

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
  In a program whose threads run meanwhile, each saved block is computed once more, uncompiled. If a pass in `save` fails, its blocks are left out.
- **Settings and functions.** One that another thread changed and restored within both passes, to the same effect, was still saved. Now the walk before the second pass notes every dict, list,
  class and closure that it reads, and the pass compares them between its calls to torch. At its end it also compares CPython's version of each dict, which shows a write that was undone
  between two calls. The tests are the first one above and `test_an_edit_that_is_undone_before_the_next_call_to_torch`. The first try compared at every call, which an independent test (model-run) found to be quadratic in the modules (B262): a `save` of 32 narrow layers with LoRA took over 20 s of CPU. Looks now get about half of the pass's time, and it takes 1.2 s, against 0.5 to 0.7 s with none.
  `test_slow_looks_at_the_settings_are_not_made_at_every_call` allows 9 looks, and counts 202 without that fix.
- **What is left.** A change that is made and undone between two looks, in both passes and to the same effect, and that no dict's version shows: an item of a list, a closure's variable,
  an object's class, or anything on Python 3.14. `class_restored_between_two_checks.py` shows it.
- **Holding the other threads was built, and undone.** The second pass held them at their next instruction through `sys.monitoring`, and gave up if it waited 2 s for one. That passed the script and its control.
  But each `save` beside a busy thread paused the program for 0.8 to 1.0 s of CPU (32 narrow layers, three runs), and on Python 3.11 such a program saved nothing. An independent test (model-run) then found four new bugs:
  failed saves under gevent (B1770), a deadlock (B1771), wrong state (B1772), and threads that never ended in a forked child (B1774). Three were mended, but they were worse than this bug, and more were likely.
  The code is in the history, from the commit "Hold the other threads while a save computes its blocks again".
- **A review's two ways were tried, and neither was kept.** So the bug is open, and not beyond repair.
  To save only from a pass that ran alone passed the script, but its control saved nothing, although its other thread changes nothing. Any program with a busy thread would always miss.
  An audit hook that fails the second pass at a write to a noted object's `__class__` or `__code__` also passed the script. It cost little: 72 ms against 69 for a short `generate`.
  But the same script still gave wrong tokens once its thread flipped an item of a list, and the hook hears nothing of a closure's variable either.
  It also can't tell a write that changes nothing, so the control missed. It would stay in the user's process for good, and close only the script's own form of the bug.
- **Other ways that were considered.**
  A private copy of the model would still share its classes, functions and closures. A fork has no other threads, but no CUDA either. Python 3.12's watchers cover no lists or cells.
  A prototype of a net ran a fixed prompt as a second row of the pass itself, so that no change could fall between the two. It showed the script's change of scale (38% apart, with a limit of 0.01%).
  But a class that capped positions at 255, and one that replaced a single token, moved the prompt's state by 78% and 40%, and the fixed row's not at all. Any fixed prompt can be spared in that way.
  The pass took 2.6 times as long, and could no longer go on from a prefix, so it was not kept.
  A `generate` that was bound before the first `PrefixCache`, and is called directly, shows the guards only the tokens after the prefix.

Two needless misses went with it. Qwen2.5-VL's `rope_deltas` was in the keys, though the guards see the positions that it shifts. So were a flag of the compiler's, and the class's guard
within a compiled model. The tests are `test_a_vision_model_saves_and_hits_at_its_first_call` and `test_compiled_models_of_one_process_share`.
