# B82: after any purge, forgetting a witness drops objects that were never hidden

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** The manual says that this `forget` "drops the hidden objects".
- **It takes.** A stalled roll call, a purge of any tenant, and the advised `forget`. All 100 objects that another tenant had saved since the restart, and was reading from a healthy node, miss.
- **Cause.** `roll_call.rs`, `Calling::abandon`: if `last_purge_of_any()` has reached `after_doubt`, the bound becomes `divide_grants()`, which is now. `Catalog::called` gives that to every tenant.
  By reading, a second abandoned call of the same restart (two tenants' lenders) does so with no purge. The simulator can't see it: on `Abandoned` its oracle ends whichever tenures the catalog killed.
- **Proposal.** Give abandonment its own bound for each tenant, `max(purged_below, after_doubt)`. Have the oracle require that only records up to `through` die.
- **Script.** `forget_drops_new_objects.py`
