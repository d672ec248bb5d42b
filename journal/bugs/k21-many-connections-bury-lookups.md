# K21: very many connections bury others' lookups

**Found by** reading, during the work on [buried lookups](../buried-lookups.md) (model-run).

**How it showed.** 300 connections each repeated a lookup of 1,000 keys as soon as it was answered, at a master with one core. A real client's gets then timed out now and again, after 5 s, whatever its tenant.

**Cause.** A saturated master answered the newest lookups of all tenants first. The real client's was dropped after a second, and its retries yielded to a flood that never backed off.

**Fix.** Tenants take turns. In one run each, another tenant's slowest get went from 5.0 s to 0.1 s.

**Test.** `very_many_connections_that_never_stop_asking_bury_no_other_tenants_lookup`.

**Cost.** Two searches of a small map for each lookup, and a walk of the waiting tenants each millisecond.

**What is open.** Such a flood still buries its own tenant's lookups (`tests/known_bugs/limits/k21_own_flood_buries_lookups.py`). kvkeep's own clients back off, so it takes a program that speaks the protocol itself.

| Tried | Outcome |
|---|---|
| Give every sixteenth answer to the oldest lookup | It ended the burial in a test of the queue, and failed `goodput_holds_in_a_burst_and_comes_back_after_it`. That asks for 90% of the best, and has 91% without it. Undone |
| The same, only after a second of waiting | It did nothing, since a lookup is dropped by then |
