# B56, on masters: restoring folders met dead ends

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `status` said to empty the one master whose current files had just been restored. With the masters' folders at new addresses, `recover` said that no master could be reached.

**Cause.** The advice knew one remedy. `recover` asked only the addresses in the log.

**Fix.** The advice names both remedies. `recover` asks the masters that have answered.

**Test.** `masters_that_moved_to_new_addresses_recover`.

**Cost.** None. Such a recovery empties the cache: a folder does not say whose it is, so three at new addresses could be copies of one.
