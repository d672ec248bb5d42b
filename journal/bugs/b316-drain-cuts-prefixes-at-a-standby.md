# B316: a drain cut prefixes short while the masters' logs were slow

**Found by** following up what [B240](b240-lagging-standby-cuts-a-hot-prefix.md) had left, on real processes.

**How it showed.** Each sync of the logs took 150 ms. During a drain, 9 of 2,664 calls of `load_prefix` and `match_prefix` gave only part of a saved prefix, with a timeout of 10 s. With no drain none did.

**Cause.** A standby said "later" for a key while it held an entry that dropped or moved one of its copies, until that had committed. A prefix waits for only 50 ms.

**Fix.** A new copy is durable before it is logged, and a surplus one is dropped only while another stays. So the standby names the new copies along with the old, and gives the hit if any of those is there either way
(`catalog/unapplied.rs`). An eviction, a loss and a removal still give "later".

**Tests.** `a_drain_beside_slow_logs_cuts_no_prefix_short_at_a_standby`, which failed without the fix, and `copies_that_shift_leave_a_hit_that_names_one_which_is_there_either_way`.

**Guessed wrongly.** That a drain's new copy has committed by the time that the old one is dropped. Both are in one entry, so the first try, which named only copies on record, changed nothing.

**Cost.** A reader may try a copy that has just gone, or that the log goes on to refuse, before the one that stays. A standby searches each unapplied entry once more for each key.

**Later.** `a_standby_gives_no_hit_while_the_only_copy_moves_to_a_disk_that_is_not_open` puts a standby's own catalog and briefing to that case. It found that the new copy was still named if
its disk's next mount was unapplied too. That now gives "later". It was not shown on real processes.
