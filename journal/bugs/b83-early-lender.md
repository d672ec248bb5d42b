# B83: a worker that lends a disk before the first node starts, and leaves, cripples its tenant for good

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** A departed lender is said to be no problem, and nodes are said to witness for every tenant.
- **It takes.** Only the order of starts, at an install or an upgrade. With three healthy nodes, every remove and every put of a key that has had a value is `UNAVAILABLE`.
  A restart of the masters hides all of the tenant's objects, and the advised `forget` of the empty lent disk then drops them, with three copies each. `status` says `witnesses_missing`. A `forget` before the restart should mend it.
- **Cause.** `seating.rs`, `changes`: the lender is seated at once, and its panel can leave only with its own majority. `panels_for` needs it beside the nodes' panel. The retention spares it.
- **Proposal.** Have a lender that closes in good order give up its seat. Seat no lender until it holds an object, or has been there for a lease.
- **Worse.** Its evictions are never witnessed, so after 262,144 of them the tenant can save no key at all. That took under a minute with small objects.
- **Scripts.** `early_lender_blocks_its_tenant.py`, `early_lender_stops_all_saves.py` (not run on c63b927)
