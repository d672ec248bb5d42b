# A spare took its object's pin, and left with it

**Found by.** An independent test of the core (model-run).

**How it showed.** Pinned objects got spares on a new node, which then died. A flood evicted all 8 originals.

**Cause.** The pin went to the copy with the lowest generation, as the oldest. But each disk counts its own generations. And nothing moved a
pin when a disk turned dormant or returned.

**Fix.** A pin leaves a copy only for a fitter one: one that is not hidden, and then one on a node. The primary goes over the objects with
extra copies when a disk opens or is hidden.

**Test.** `a_pinned_object_with_a_spare_outlasts_the_loss_of_either_node`.

**Cost.** A disk that turns dormant starts a pass over the objects with extra copies, during which the disks evict nothing ahead of need.

**Left, or guessed wrongly.** Between a node's death and its disk turning dormant, the spares of its objects hold no pin.

**Left as it is.** A spare gets the pin only when its original's disk turns dormant. Until then it may be dropped, as at any time before that node died.
The object keeps every copy that was asked for, and is served again if the node returns.
On real processes, a flood in that time left 8 of 8 such objects `UNAVAILABLE`, as they would be with no spare, and all hit once the node was back.
