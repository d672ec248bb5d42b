# B88: two lenders that are replaced one at a time stop removes and repeated puts

Open. Found by an independent test of the fixes of the witnesses (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Promise.** The journal says that this takes most lenders leaving "at once".
- **It takes.** No node, and two workers that close in good order, two leases apart, each followed by a new one. Each such put waits out its whole deadline.
- **Cause.** One of two is no majority, so no newcomer is ever seated, and a lender that closes does not hand over its seat.
- **Script.** `replaced_lenders_stop_removes.py`
