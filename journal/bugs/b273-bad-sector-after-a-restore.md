# B273: one bad sector in a returning original's index lost all moved objects

**Found by** an independent test of the fixes for swapped disk files (model-run).

**How it showed.** After a mistaken restore, the original returned with one index sector unreadable. 136 objects that the sector did not name were lost for good.

**Cause.** B175's fix had pointed their records at the backup's copies. It reinstated nothing from an index that was not all read, so the original's were released.

**Fix.** What can be read is reinstated. Only the records that give way are marked as lacking, so those that the sector may name stay unavailable.

**Test.** `an_original_that_returns_with_a_bad_sector_in_its_index_loses_nothing`.

**Cost.** An object that was reinstated elsewhere, and that the bad sector itself names, has no range kept for it.
