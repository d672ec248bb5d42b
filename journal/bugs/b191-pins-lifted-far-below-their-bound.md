# Pins on one node were lifted far below their bound

**Found by.** Reading, while fixing [B171](b171-long-prompt-lifts-pins.md).

**How it showed.** In a story, 60 pinned blocks lay on the first of four nodes, about a quarter of all. After a flood 14 were left.

**Cause.** Once the nodes together reached their bound, the disk that was evicting lifted its pins down to its own quarter in one go.

**Fix.** It lifts no more than the nodes together are over.

**Test.** `pins_that_lie_on_one_node_are_lifted_only_down_to_the_bound`.
