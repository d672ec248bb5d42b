# After an upgrade, a drain lost the pins that 0.3.0 had put on stored keys

**Found by.** An independent test of operations (model-run).

**How it showed.** A flood after the drain took 27 to 34 of 100 pinned objects.

**Cause.** An old snapshot has such a pin only in the object's rank. A pin passed to a new copy only if the record had it.

**Fix.** The policy hears of every change to an object's copies, and passes on whatever pin it holds.

**Test.** `a_pin_that_only_the_rank_holds_moves_with_its_object`, which went when [pins moved to the log](../pins.md).

**Cost.** A small allocation for each copy that is added, or removed while another stays.
