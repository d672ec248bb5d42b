# B406: a large put that is declined for scattered pins has evicted first

**Found by** an independent test of the core (model-run). It is a part of [B7](b07-failed-puts-evict.md) that its fix missed.

**How it shows.** Full disks hold objects of 8 KB, a tenth of them pinned. A put of 10 MB is `DECLINED`, and about its size has been evicted. It had two copies and only one host had pins, or its tenant was at its quota.

**Cause.** Such a put needs whole windows of a disk with no pin in them. Before anything is evicted, `Placement::foresee` checked each copy's host and write budget, but not its windows.

**Considered,** and not built: surveying the windows there too. A survey reads all of a disk's records, is rationed, and draws its windows at random, so the one that evicts could still fail after it.
A fix has to choose the windows of every copy first and keep them across the put's retries.

**Fix.** That is what the planner does ([room](../room.md)).

**Test.** `a_put_that_is_declined_for_one_copy_has_evicted_nothing_for_another_or_for_its_quota`, which also shows the loss with the rule switched off.
