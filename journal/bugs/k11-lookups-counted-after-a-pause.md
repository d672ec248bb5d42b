# K11: a master that woke counted lookups whose callers had gone

**Found by** a check of [the status page](../status-page.md) (model-run).

**How it showed.** The masters counted 40 hidden blocks where 27 had been answered so, which skewed the shares of misses.

**Cause.** Lookups wait in a frozen master's sockets. It counted them when it woke, though their clients had reported them as unanswered.

**Fix.** A master notices a pause of its own of half a second or more. For the next 250 ms it answers every lookup, but counts only those whose timeout is longer than the pause.

**Tests.** `test_a_master_that_wakes_counts_no_lookup_whose_caller_has_gone`, which failed first, and `only_a_lookup_that_a_pause_may_have_outlasted_goes_uncounted`.

**Cost, and what is left.** New lookups with short timeouts go uncounted in those 250 ms, and an idle lookup task wakes ten times a second.
A lookup whose call was cancelled, or ended by its recompute rate, before its timeout is still counted. So is one that the network held up.
