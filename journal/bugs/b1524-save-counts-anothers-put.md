# B1524: `save` reported tokens as cached that were never stored (transformers)

**Found by** an independent test of the connectors (model-run).

**How it showed.** It returned 256 while another worker's put of the same prompt was under way. That put failed, and a load found nothing.

**Cause.** `BUSY` counted as stored, which suits a server that must not send the block again.

**Fix.** `save` looks its blocks up before it answers.

**Test.** `test_blocks_that_another_worker_is_still_sending_do_not_count_as_cached`.

**Cost.** One more lookup for each save that sends anything. The counter `saved_objects` still includes such blocks.
