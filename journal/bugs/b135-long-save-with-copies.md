# A long save with two copies evicted its own head, and stalled the primary

**Found by.** An independent test of operations (model-run).

**How it showed.** On a full cache, a save of a quarter of it with `copies=2` was wholly `SAVED`, and none of it loaded. Saves of half the
cache cost the primary 2 to 10 s of CPU each, and elections.

**Cause.** Each copy of a block is linked to one copy of its parent. When a block committed before its parent, only the parent's first copy
adopted it. So the other copies formed short chains that seemed finished, and evicting one takes its whole object.

**Fix.** Every copy of the parent adopts one of the child's.

**Test.** `a_long_save_with_copies_keeps_its_head_in_whatever_order_it_commits`. The stall has no test of its own, since it would assert
speed. With this fix and B100's, those saves cost 0.1 to 0.2 s each, and no election.

**Cost.** None known.

**Left, or guessed wrongly.** The order in which the index gives a key's copies was suspected. Any order will do, so long as each copy has
one parent. Where a chain's blocks have different numbers of copies, the surplus copies still form a chain that ends there, and are kept
only for their own reads.
