# B1871: a keep was confirmed on a lent disk because the nodes were held up for a moment

**Found by** an independent test that recorded clients' requests (model-run).

**How it showed.** The only node with free room restarted for 2 s. A keep was confirmed in 10 ms, its prompt never moved, and 0 of 16 blocks loaded once the lender had left. A spent write budget did the same.

**Cause.** The move was put off as a drain's would be. A drain is tried again, but the keep took that for a failure.

**Fix.** The move waits for a restarting node's room or evicts, as a put does. It also waits for a write budget. The keep is not confirmed meanwhile.

**Tests.** `kept_blocks_move_to_a_full_node_while_the_one_with_room_is_away` and `kept_blocks_wait_for_a_nodes_write_budget_before_their_keep_is_confirmed`.

**Cost.** Such a keep can run out of time, where it was confirmed at once.
