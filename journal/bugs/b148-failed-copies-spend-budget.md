# Copies that failed spent the write budget

**Found by.** An independent test of the core (model-run).

**How it showed.** A node that could not be reached was drained. No copy was made, and the other nodes declined a fifth of the puts at a
twelfth of their budgets.

**Cause.** Each order was charged, nothing was given back, and each failure led to a new order.

**Fix.** A node says when it gave an order up before writing anything, and the primary then takes the charge back. A copy that
fails part of the way stays charged, since it has worn the drive.

**Test.** `a_copy_spends_the_write_budget_only_if_it_was_begun`.

**Cost.** One more kind of message. An order still holds its charge until it is answered.
