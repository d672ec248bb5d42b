# B1931: a load that also asked the node dropped some of the folder's blocks

**Found by** an independent test of B1806's fix (model-run).

**How it showed.** If the folder held a run in several pieces, 6 of 12 loads gave only 8 to 23 of 64 blocks, though every buffer was filled.

**Cause.** A read that is under way can lose only its head, so the folder's answer for a later block was ignored for good.

**Fix.** Such an answer is kept until the read has reached it or ended.

**Tests.** `the_folders_blocks_count_in_any_order_whether_or_not_the_node_refuses` and `the_folders_tail_joins_the_nodes_head`, which both failed first.

**Cost.** None is known.
