# B1118: a put evicted, and was then declined

**Found by** an independent test of earlier testers' leads (model-run).

**How it showed.** A put could not take over a hidden block's keep, and was `DECLINED`. It had evicted 72 objects.

**Cause.** The keep was looked at after the put had been planned and granted.

**Fix.** The terms come first, as in [B1101](b1101-saved-again-without-its-keep.md). A limit that depends on the disk rules that disk out in the search. A declined block that is still stored also no longer has later saves behind it declined.

**Test.** `a_put_that_cannot_take_over_a_keep_evicts_nothing_and_cuts_its_prompt_only_until_the_disk_is_back`.

**Cost.** None.
