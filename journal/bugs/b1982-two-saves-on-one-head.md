# B1982: a save lost its head once a quicker save on that head had ended

**Found by** an independent test of the core (model-run).

**How it showed.** Two saves built on one block. Once the quicker had committed, the head was evicted, and the slower was `SAVED` and never loaded.

**Cause.** A block has one note of the save that goes on from it, and any save's commit ended that.

**Fix.** A note that two saves have shared stays until the later of their deadlines.

**Test.** `a_slow_save_keeps_its_head_after_a_quicker_one_on_that_head_has_ended`.

**Cost.** Eviction passes over such a head until then, even if both saves have ended.
