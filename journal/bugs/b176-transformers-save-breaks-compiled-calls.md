# B176: transformers' `save` broke other threads' compiled calls

**Found by** an independent test of the fixes of the adapters (model-run).

**How it showed.** While `save` ran, another thread's call of anything compiled with `fullgraph=True` could raise, and all compiled code ran eagerly.

**Cause.** B76's second pass set the compiler's stance to `force_eager`, which holds for the whole process, and restored it in the middle of that call.

**Fix.** torch has no stance for one thread, so `eager.py` makes the stance's field a property. It reads `force_eager` in a thread that is in a second pass, and
whatever the program has set in all others. Second passes no longer take turns.

**Test.** `test_the_second_pass_leaves_other_threads_compiled` in `test_transformers_generate.py`.

**Cost.** It leans on a private class of torch's.
