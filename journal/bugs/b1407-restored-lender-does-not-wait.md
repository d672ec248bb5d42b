# B1407: a lender on a restored disk did not wait for its mount

**Found by** an independent test of the nodes (model-run).

**How it showed.** Its gets were `UNAVAILABLE` after 0.01 s, with a timeout of 30 s.

**Cause.** The lookup named the disk's former id, and the client waited only for its present one.

**Fix.** It waits for the former id too, until the disk has opened.

**Test.** `a_restored_lender_waits_for_what_its_former_id_holds_until_it_has_opened`.

**Cost.** A key that only the original holds is `UNAVAILABLE` after the adoption, and not at once.
