# B1572: a node's restart used up the room for pins

**Found by** an independent test of [B1101](b1101-saved-again-without-its-keep.md)'s fix (model-run). For pins it was never released.

**How it showed.** Pins went from 0.8 to 11.6 MB in one restart, and later keeps were `DECLINED`.

**Cause.** A save packed two hidden blocks with a hundred new ones, and the whole run took over their pin.

**Fix.** Such a run is cut again wherever what its blocks inherit changes.

**Test.** `blocks_that_are_saved_along_with_a_protected_one_inherit_nothing`.

**Cost.** One more request for such a save.
