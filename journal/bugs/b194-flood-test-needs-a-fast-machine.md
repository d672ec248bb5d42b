# The test of a flooded node fails on a starved machine

**Found by.** One run of `an_empty_node_among_full_ones_is_not_flooded_with_puts` under load, at a share of 0.63 against 0.6. It is a fault of the test, and not mended.

**Cause.** The full nodes evict only if the puts would flood the empty one. Writers that can't fill its link of 20 MB a second rightly all go there.
With four runs on one core they wrote 5 MB a second, and its share was 0.45 to 0.81. On 32 busy cores it was 0.33 to 0.52.

**What failed.** Judging the share only when the link is full made the test weaker. Slower links still gave 0.72 on one core. So it is as it was, and needs cores to spare.
The story `new_nodes_among_full_ones_fill_faster_but_are_not_flooded` covers the same rule with no clock.
