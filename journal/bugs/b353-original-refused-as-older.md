# B353: an original beside a silent restored copy handed over nothing

**Found by** an independent test of the operator's tools (model-run), as a lead, and then shown on the real programs.

**How it showed.** A restored copy had taken puts, and was frozen for 2.5 s as its original started beside it. The original stopped, calling itself an older copy, and its 50 objects missed.

**Cause.** Each file lacked something of the other's. With the holder silent the refusal was "older copy", after which a file did not linger.

**Fix.** It lingers after that refusal too, if the holder may lack copies.

**Test.** `an_original_that_starts_beside_a_silent_restored_copy_hands_it_what_it_lacks`.

**Cost.** If the holder is dead, such a file stops only when its lease ends.
