# B1116: eviction left objects with one live copy, unreported

**Found by** an independent test of earlier leads (model-run).

**How it showed.** With one of five nodes dormant, a flood left about 20 of 900 two-copy objects with one live copy. `status` listed only the disk.

**Cause.** Eviction counted the hidden copy as a survivor, so a live one went alone. The check after an eviction counted it too.

**Fix.** Neither counts a hidden copy now. An object that is left short in any other way, as by a lent disk or a large put, is listed as `copies_short`. Each round tries a few of those again.

**Test.** `a_live_copy_takes_its_object_with_it_whatever_hidden_ones_that_has`, and `objects_whose_lent_copy_was_evicted_are_reported_until_there_is_room_to_repair_them`.
The first replaces a story that asserted the bug. Two stories that asserted an empty list of problems now assert `copies_short` exactly when an object is short.

**Cost.** A full cache whose lenders save two copies lists that problem for as long as it is so. The primary remembers up to a million such names.
