# B87: forgetting the dead node before the restart, as advised, can still drop everything

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** and the manual's "forget its disk before the masters next restart".
- **It takes.** Two nodes. The good one is down from the `forget` until the masters restart, as in maintenance. `forget` exits 0, and nothing warns.
- **Cause.** The forgotten disk keeps its seat until the other has stored the change. `RollCall::review` then abandons the next call in its first round.
- **Proposal.** Have `forget` wait for the seat to go, or refuse or warn.
- **Script.** `forget_before_restart_drops_all.py`
