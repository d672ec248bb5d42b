# B1105: a save evicted the chain that it built on

**Found by** an independent test of runs (model-run).

**How it showed.** In a full cache, about 20 of 1,500 saves were all `SAVED` or `EXISTS` and could not be loaded right afterwards. During a node's restart it hit nearly every conversation.

**Cause.** A block that eviction has chosen stays expendable until it is read. A save read neither its parent nor the blocks behind the gap that it filled, and the mark of a growing chain was checked only for live blocks.
Replacing a hidden block also made all that followed it expendable.

**Fix.** A block that a save finds stored is treated as one that it has stored (`eviction/built_on.rs`). It is linked to its neighbours, marked where one of them is still awaited, and given the age of the save. None of this counts as a reuse.

- A save's parent and its ancestors become live again, and leave any advice that the policy has under way. A parent is protected even if it has other children.
- A replaced block hands its children to its successor.
- A block whose eviction is already in the log is answered `Later`, and then saved anew.

**Test.** `eviction/building_on.rs`. The simulator's conversations catch it with `Guard::BuiltOnStays` broken.

**Cost.** Each save walks up to 512 ancestors on the policy's thread.

**What failed.** The first walk stopped at the first live ancestor. That lost the head of a prompt whose last block alone had been read.
One of 60 simulated seeds then lost a head too. That walk and a stale standby were blamed, both wrongly: the parent's eviction was in the log before the save arrived. The scene now waits 500 ms between saves, and not 100.

**What is left.** A save names only its parent. So it can't learn that an earlier block was [evicted before it arrived](b2021-a-loaded-prompt-goes-before-its-save.md). After masters have started from a snapshot of 0.5.0, the blocks before that parent are [unknown until the prompt is next loaded](b1979-snapshots-hold-no-chains.md).

The tester's script for the restart still finds a conversation one block short in 6 of 16 runs. Dumps showed why in one of them. That last block was a run of its own, which the policy ranks low
since the next turn may replace it. It was evicted six saves later, by another conversation's save, when it was no longer among the newest sixteenth. No block that a save built on was lost.
In 12 later runs it showed three times, each time with only last blocks gone. That is eviction from the tail after the save has ended, and breaks no promise.
