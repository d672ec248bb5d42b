# B84: one dead disk of five costs the whole cache, after a slow shutdown

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** The journal admits this cost for two nodes only, and the README's promise and limits don't mention it.
- **It takes.** Nodes stopped one by one, over a lease apart, then the masters, and one of the last two fails to return. Four of five nodes are up, and objects have three copies. All are hidden, and the only way on drops them.
- **Cause.** `seating.rs`, `changes`: a dormant witness loses its seat, so any panel shrinks to two, of which a roll call needs both. `forget` then abandons the call.
- **Proposal.** Never shrink below three seats (or five) for dormancy alone. Offer a `forget` that keeps the objects, on the operator's word that the masters' folders are current.
- **Also.** One machine with two drives reboots, and one drive fails to open. The other's objects are hidden and then dropped, which undoes part of B33 for such a machine.
- **Scripts.** `slow_shutdown_then_one_loss.py`, `one_failed_drive_costs_the_other.py`
