# B1966: after a node was replaced, quotas that never fitted became walls

Open. **Found by** an independent test of the fix of B1678 (model-run), which caused it.

**How it showed.** A node was added, and the old one forgotten. Two quotas of 90% were then set. The idle tenant kept half of the disks, and the busy one, which needed two thirds, got no hit.

**Cause.** The forgotten bytes count until other disks join. A disk that joined before the `forget` does not lower them, so the quotas seem to have fitted once.

**Fix.** None has been tried. B1678 was worse, since it lost objects within quotas that did fit. The bytes could count only as far as the quotas of that moment needed them.

**Test.** `tests/known_bugs/crowds/replaced_node_walls_off_shares.py`.
