# B1014: one damaged sector made a witness forget a confirmed remove

**Found by** an independent test of the documented limits (model-run).

**How it showed.** The masters went back, and the removed value hit with no alarm.

**Cause.** A witness answered once one superblock held the mark, and a start falls back to the other.

**Fix.** It answers for a mark, or for a recovery's number, only once both hold it.

**Test.** `either_superblock_alone_shows_what_a_witness_has_answered_for`.

**Cost, and what is left.** A second sync on the witnesses before each batch of removes or replacing puts is confirmed. A fence is still answered after one.
