# B1945: a keep is still confirmed a copy short just after a lender leaves

Open. **Found by** an independent test of the fixes of shares and keeps (model-run).

**How it showed.** A keep of two copies was confirmed 2 s after its lender had closed, and had one copy 25 s later in a full cache. Spent write budgets did the same.

**Cause.** The fix of [B1870](b1870-a-keep-counts-a-departed-copy.md) counts a copy until its disk is dormant, and a repair that is over budget counts as failed.

**Fix.** None has been tried. Waiting for a silent disk would hold up such keeps at each node's restart.

**Test.** `tests/known_bugs/room/keep_confirmed_a_copy_short.py`.
