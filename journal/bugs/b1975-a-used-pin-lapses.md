# B1975: a pin lapsed though it was used

**Found by** an independent test that recorded clients' requests, and repeated by a test of the core (both model-run).

**How it showed.** A pin ended after 32 minutes, though `read_into` read it all along. So did one that saves only built on.

**Cause.** The lookup of a held location was a probe, which is no use. A save without `pin` renewed only the blocks that it offered.

**Fix.** Each `read_into` counts as one use. A save renews the pin of the block that it follows, and the pins before that one stay as long as it does.

**Tests.** `each_read_of_a_held_location_counts_as_one_use` and `a_save_that_only_builds_on_a_pinned_prompt_renews_its_pin`.

**Cost.** A `locate` and its `read_into` are two uses for eviction, though one hit. A tenant that has pins pays a lookup for each chain that it saves.

**What stays.** A save without `pin` names only its parent. So a later turn, whose parent is not pinned, renews nothing.
