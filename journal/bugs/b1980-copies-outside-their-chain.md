# B1980 and B1981: a copy that is outside its chain takes its object with it

**Found by** an independent test of the core (model-run).

**How they showed.**

- B1980: a prompt's head had two copies and its later blocks one. The head was evicted under a save that built on it, 12 times of 12.
- B1981: after a drain or a long reboot, up to 70 of about 250 stored blocks of two-copy prompts lay behind a gap.

**Cause.** The policy links first copies to each other, and second copies likewise. A copy with no counterpart after it looks like the end of a chain, and so does one that a repair or a drain has made.
Its eviction takes the whole object.

**Fix.** The policy links objects, and an object's copies form a ring: see [one tree](../one-tree.md). Both scripts and their controls then passed.

**An earlier fix of B1981.** A dropped copy handed its links to the first other copy, which had its own, so they were lost. It now hands them to a copy that has none, if there is one.
After a drain or a reboot, no block then lay behind a gap, in two runs of each. Before, up to 65 and 41 did.

**What that left.** A stand-in has no links while its original is away, and up to 72 blocks then lay behind a gap. Nor does a copy that is made only after the other was lost. These ways were weighed by reading:

| Way | Why not |
|---|---|
| Judge a victim by what follows all of its copies | The policy does not know which slots are one object. That is a new link for each record |
| Refuse such a victim when it is offered | The policy would offer it again at once, and searches that find nothing caused the [collapse](../room.md) under overload |
| Evict that copy alone | The object would stay a copy short |

**What failed.** One chain through all copies was built: each block's second copy follows its first, and the next block follows the last. The counts of blocks behind a gap, with a node away, fell from up to 78 to up to 19, in one run of each.
Five stories failed, among them `a_long_save_with_copies_keeps_its_head_in_whatever_order_it_commits`. It changed only the links of saves. Reads, adoptions and hand-overs still pair copies by their order, and would all have to change.
B1980's script passed once with it, which says little: it also passed in four of seven runs without it.

With a node away, the counts vary tenfold between runs. A probe showed that B1981's fix never acts in that scene.

**Tests.** The stories in `eviction/one_tree.rs`, which all fail on 0.5.0. B1980's script hardly ever showed it, and its two stories do at their first seed.
