# B2096: a dead node's kept copies are not made again on full, idle disks

**Open. Found by** an independent test of the last fixes (model-run).

**How it shows.** One node died, and another 40 s later. Then 11 to 18 of 100 kept objects of two copies were hidden. `status` listed `copies_stuck`.

**Cause.** A dormant disk's repairs wait for free room or for puts. Letting those of kept objects evict at once made a plain reboot evict (B2075), and was undone.

**Fix.** None was tried.

**Test.** `tests/known_bugs/keeps/kept_copy_is_not_made_again.py` is expected to fail.
