# B88: two lenders that were replaced one at a time stopped removes

**Found by** an independent test of the fixes of the witnesses (model-run).

**How it showed.** With no node, two workers closed one after the other, each followed by a new one. Removes and repeated puts then failed.

**Cause.** One of two is no majority, so no newcomer was ever seated.

**Fix.** Half of a lenders' panel may change the seats. That alone is unsafe: in two branches of history one half could leave while the other
witnesses a removal. But history forks only at a roll call, so until theirs has ended both acts need a majority. A newcomer also takes a silent
witness's seat at once, where it used to sit beside it. Having a lender hand over as it closes was weighed, but would not help one that is killed.

**Tests.** `lenders_may_be_replaced_one_at_a_time_however_quickly`, `half_of_the_lenders_neither_witness_nor_reseat_during_their_roll_call`, and
the model, which fails with `HalfOfLendersActInDoubt`.

**Cost.** If one lender of two misses a restart of the masters, removes stop until it returns or is forgotten. They used to go on.
