# B1773: keys that a generator yielded in one buffer all became the last

**Found by** an independent test of the fix of B1582 (model-run). It was never released.

**How it showed.** `put_many` stored the first key's value under the third.

**Cause.** The native module had copied each key as it came. Gathering them in Python did not.

**Fix.** It does, and it also copies each list of pieces.

**Test.** `test_keys_and_lists_of_pieces_may_come_in_the_same_object`.

**Cost.** None.
