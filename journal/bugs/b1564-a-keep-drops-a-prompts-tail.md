# B1564: with `keep`, two servers that saved one document at once dropped a tail (SGLang)

**Found by** an independent test of the adapters' fixes (model-run).

**How it showed.** A prompt later loaded 2,080 of its 2,720 tokens. It came from B1214's fix, and was never released.

**Cause.** A server took the pages that the other was still sending for a gap, and reported a failure. But only a save of which nothing had succeeded was offered again.

**Fix.** Pages that were `BUSY` within the last `timeout` are no gap. Any save that falls short is offered once more.

**Test.** `test_pages_that_another_server_is_sending_are_no_gap`.

**Cost.** With `keep`, a save that fails in part is tried twice.
