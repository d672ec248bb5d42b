# B77: `BackgroundSaver.flush` and `close` hung in a signal's handler

- **Found by** an independent test of the fixes to the clients and adapters (model-run).
- **How it showed.** A SIGTERM handler that closed the saver waited for ever if the signal came inside `put_many`.
- **Cause.** A save is recorded and then submitted under a re-entrant lock. A handler between the two waited for a save that only its own thread could submit.
  `close` also joined the saver's thread, which needs the lock that the interrupted call held.
- **Fix.** No one waits for a save that is still starting. `close` waits for the thread on the condition, which gives up the lock. A save whose start a `close`
  interrupted is either reported to its `on_done` or raises `ClosedError`.
- **Test.** `test_a_handler_may_wait_for_a_saver` (test_interruptions.py) runs each method at every point at which a handler can run.
- **Cost.** A few operations on a set for each save.
