# B1575: a lending tenant takes all of the nodes' room for keeps

**Found by** an independent test of the fixes to keeps and shares (model-run).

**How it showed.** The quotas fitted the disks, and all 20 of another tenant's first keeps were `DECLINED`.

**Cause.** A tenant's bound counts its lent bytes, and its keeps go to the nodes first.

**Fix.** **Open.** It needs a bound for each tenant on the nodes alone.

**Test.** `tests/known_bugs/open.txt` has its script.

**Cost, and what is left.** Nothing has changed.
