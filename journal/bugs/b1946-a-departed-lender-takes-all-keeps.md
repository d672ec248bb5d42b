# B1946: a tenant whose lender has left takes all of the room for keeps

Open. **Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** Another tenant's keeps were declined at 0 of its 10 MiB.

**Cause.** By reading, the fix of [B1743](b1743-a-departed-lender-lowers-the-keep-limit.md) no longer holds such a tenant to its part of the nodes.

**Fix.** None has been tried.

**Test.** `tests/known_bugs/room/departed_lender_takes_all_keeps.py`.
