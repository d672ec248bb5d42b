# B1931: a load that also asked the node dropped some of the folder's blocks

**Found by** an independent test of B1806's fix (model-run).

**How it showed.** If the folder held a run in several pieces, 6 of 12 loads gave only 8 to 23 of 64 blocks, though every buffer was filled.

**Cause.** A read that is under way can lose only its head, so the folder's answer for a later block was ignored for good.

**Fix.** Such an answer is kept until the read has reached it or ended.
One load then still ended with a single block. A load was judged hopeless by the node's pace, which now waits until the folder has answered for its next block.

**Tests.** `the_folders_blocks_count_in_any_order_whether_or_not_the_node_refuses`, `the_folders_tail_joins_the_nodes_head` and
`a_slow_node_makes_no_load_hopeless_that_the_folder_is_still_reading`, which all failed first.

**Cost.** A load whose folder and node are both slow goes on until it is due.
