# B2095: keeps that are extended during a reboot evict other objects

**Open. Found by** an independent test of the last fixes (model-run).

**How it shows.** On disks that were 85% full, extending keeps while one node rebooted cost 13 to 17 of 540 other objects, with no put. 0.4.0 lost none.

**Cause.** Since B1870's fix a keep waits for its missing copy, and that repair may evict, even if the copy's node is about to return.

**Fix.** None was tried.

**Test.** `tests/known_bugs/keeps/extended_keeps_evict_in_a_reboot.py` is expected to fail.
