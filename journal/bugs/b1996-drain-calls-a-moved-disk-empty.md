# B1996: `drain` called a moved disk empty before it had opened

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A disk's file was moved, and its new id drained while it was quarantined. `drain` said to forget it, which lost all 16,000 objects.

**Cause.** A new id has no records until it has adopted those of the old one.

**Fix.** A disk that is not open counts as empty only if no disk of its owner is away with objects. Otherwise `drain` waits five seconds for it to open, and then fails. It fails at once if the disk is dormant.

**Test.** `a_disk_that_may_yet_adopt_anothers_objects_is_not_empty`.

**Cost.** While another disk is away, the drain of an empty disk that can't open fails too.

**What failed (B2055).** The first version waited for such a disk for ever, as an independent test (model-run) showed.
It also failed for a node's empty old id that another had replaced (B2093). A node's departed id now counts as empty.
