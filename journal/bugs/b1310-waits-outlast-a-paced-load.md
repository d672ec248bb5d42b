# B1310: a slow peer or local drive failed loads that a node could serve

**Found by** an independent test of the clients (model-run).

**How it showed.** With a `recompute_rate`, 100 of 100 small loads were lost to one slow peer, and 40 of 40 to a slow drive under the local cache. A small object in a large buffer was waited for seven times too long, and `get` and `locate_prefix` ignored the rate while they looked up.

**Cause.** The waits for a peer and for the folder were parts of the timeout, but such a load ends when it is due, which is often fifty times sooner.

**Fix.** A load has one end, the earlier of the two, and both waits are parts of that. It is reckoned from what was found. A peer that a load ran out at, after 100 ms or more, is passed over, and its node is told.

A lookup of unknown size has no time at which it is due. It gets half a second, which is how far any load may fall behind. Giving it only 100 ms would have cost every large load that met a failover.

**Test.** `a_load_that_is_soon_due_uses_a_peer_and_keeps_half_of_its_time_for_the_node`, `a_peer_that_a_load_ran_out_at_is_passed_over_and_its_node_hears`, `a_load_is_due_by_what_it_found_and_not_by_the_size_of_its_buffer` and `a_load_of_unknown_size_waits_for_its_lookup_only_while_it_could_catch_up`, which all failed before the fix. The slow folder has [B1806's test](b1806-a-small-load-leaves-a-busy-folder.md).

**Cost, and what is left.** The first fix caused [B1801 and B1802](b1800-what-the-clients-fixes-broke.md). It also caused [B1803](b1803-a-located-load-is-lost-in-a-pause.md) and B1806, and missed [two of Python's lookups](b1856-pythons-gets-ignore-the-rate.md).
