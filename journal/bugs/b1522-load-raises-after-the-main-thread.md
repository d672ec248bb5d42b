# B1522: `load` raised once the main thread had returned (transformers)

**Found by** an independent test of the connectors (model-run).

**How it showed.** A worker that served from an ordinary thread got `RuntimeError`.

**Cause.** Python shuts its pools of threads down before it waits for other threads.

**Fix.** The adapter's pools then leave the work to the caller.

**Test.** `test_a_thread_that_outlives_the_main_one_loads_saves_and_keeps`.

**Cost.** Such a caller waits for a lookup up to `lookup_timeout`, even if recomputing would be quicker.
