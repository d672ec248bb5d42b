# B1108: a replaced drive's objects stayed at one copy

**Found by** an independent test of the nodes (model-run).

**How it showed.** A tenant at its quota went on saving while a drive was replaced. About 2,000 of 20,000 two-copy objects were left with one, and `status` listed nothing.

**Cause.** The quota evicted the departed copies first, before their stand-ins were made. Puts took that room, and a copy that was evicted is made again only far from the limits.

**Fix.** A departed copy goes first only if its object needs no repair: it has its stand-in, or nothing of it is left elsewhere.

**Test.** `a_replaced_drives_objects_are_repaired_at_a_limit_while_puts_go_on`.

**Cost.** Until the repair, such a copy keeps its part of the quota, and whole objects are evicted in its place.
