# B355: a lender whose file lingered could not put

**Found by** an independent test of [B353](b353-original-refused-as-older.md)'s fix (model-run), which caused it.

**How it showed.** A lender ran on a restored copy, and died. A worker then started with the original file. Its puts were `UNAVAILABLE` for the rest of the dead one's lease, beside a healthy node.

**Cause.** A lingering disk counted as one that was still mounting, so the worker's puts waited for it.

**Fix.** It counts as displaced, and they go elsewhere.

**Test.** `a_lender_whose_file_lingers_puts_on_a_node`, which fails without the fix. It costs nothing.
