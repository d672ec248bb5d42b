# B1835: a lender waited for the place of a client that had already left

**Found by** reading, during the work on [B1611](b1611-full-master-shuts-a-lender-out.md) (model-run). It was never released.

**How it showed.** Only in a unit test. At a full master, a lender told a client that had gone to make way, and then waited until some other left. Each connection also leaked a few dozen bytes.

**Cause.** A place that was given back left one of its two lists.

**Fix.** It leaves both.

**Test.** `a_lender_waits_for_no_client_that_has_already_left`.

**Cost.** None.
