# B1641: `recover` found nothing to do beside a primary that had lost its standbys

**Found by** an independent test of the witnesses (model-run).

**How it showed.** With `--election-timeout=2s`, `recover` just after both standbys died exited 0, and the cluster stayed down.

**Cause.** The command asked for a ticket, got none, and believed the primary's status all the same.

**Fix.** It asks until it has a ticket or the primary steps down, and otherwise exits 4.
A primary of 0.4.0 gives no tickets, so it must still hear most voters after 2 s.

**Test.** `recover_waits_for_a_slow_primary_to_find_that_it_is_alone`.

**What is left.** A primary of 0.4.0 with a longer election timeout, whose standbys are silent and not dead, can still pass.
