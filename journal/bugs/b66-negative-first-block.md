# B66: `read_prefix` raised `OverflowError` for a negative `first`

**Found by** an independent test (model-run).

**Cause.** The argument was converted straight to an unsigned number, whose error is no `kvkeep.Error`.

**Fix.** It raises `ArgumentError`, and names the argument.

**Test.** `test_a_negative_first_block`.
