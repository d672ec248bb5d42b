# B77: `BackgroundSaver.flush` and `close` hung in a signal's handler

- **Found by** an independent test of the fixes to the clients and adapters (model-run).
- **How it showed.** A SIGTERM handler that closed the saver waited for ever if the signal came inside `put_many`.
- **Cause.** A save is recorded and then submitted under a re-entrant lock. A handler between the two waited for a save that only its own thread could submit.
  `close` also joined the saver's thread, which needs the lock that the interrupted call held.
- **Fix.** No one waits for a save that is still starting. `close` waits for the thread on the condition, which gives up the lock. A save whose start a `close`
  interrupted is either reported to its `on_done` or raises `ClosedError`.
- **Test.** `test_a_handler_may_wait_for_a_saver` (test_interruptions.py) runs each method at every point at which a handler can run.
- **Cost.** A few operations on a set for each save.
- **A second hang,** found by an independent test of the clients and connectors (model-run). A handler that waited inside `flush` or `close`, just before that call
  slept, took the last notice, and the call never woke. Those waits now look again every 0.1 s. The new test also hung a handler that interrupted `close`'s `join`, which is now bounded. In an `on_done`, both waited for their own save, and now return at once.
  The tests are `test_a_wait_ends_after_a_handler_has_seen_the_last_save_out` and `test_a_callback_may_flush_and_close_its_saver`.
