# B1978: a save under way lost a head that another prompt shared

**Found by** an independent test of the core (model-run).

**How it showed.** After another prompt had branched off a prompt's head, 7 of 12 slow saves that built on the older branch lost that head, and were `SAVED`.

**Cause.** A search for victims marks a growing chain, so as not to draw it again. Only a block's newest child knows its parent, so the marks stopped at the fork. The head was then drawn, and the marks hid the growing tail from it.

**Fix.** The marks go on past forks, by way of the newer siblings. The search's bound on marks is the same.

**Test.** `a_growing_chain_keeps_a_head_that_a_newer_branch_shares`. A story on a whole master passed without the fix too, and was dropped.
