# B431: after large blocks, a node refused loads that it had time for

**Found by** tracing the refusals in a replay, in the search for the cause of [B43](b43-collapses.md) (model-run).

**How it showed.** A client read three blocks of 40 MB and forty of 2 MB from a node with a link of 50 MB/s, which takes 4 s. Of its small gets meanwhile, with a deadline of 10 s, 3 to 6 of about 79 were `UNAVAILABLE` at once.
With the same bytes in blocks of 2 MB none was.

**Cause.** A node reckons how long a call would wait behind its client's earlier ones as their usual time, for each window of 4 MiB that is waiting. A block of 40 MB runs whole, whatever the window.
So its time was counted for a tenth of its bytes.

**Fix.** The reckoning uses the mean size of the transfers that were timed, if that is more than the window (`core/node/schedule/flow.rs`).

**Test.** `after_large_blocks_a_load_is_refused_only_if_the_wait_is_really_too_long` fails without the fix. The real scene then gave 79 hits of 79, three times.

**Cost.** Nothing changes for blocks of up to 4 MiB. With larger ones a node admits more calls, and the tests of overload pass unchanged.
