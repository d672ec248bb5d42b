# B1977: a lender's put was declined among its own pins, beside empty nodes

**Found by** an independent test of the core (model-run).

**How it showed.** On a lent disk of 32 MiB with 7 MiB pinned, puts of 22 to 24 MiB were `DECLINED`. Those of 20 and 25 MiB were saved.

**Cause.** The fix of B1817 passed over the writer's disk only if the sum of the pins left too little. A put that fitted by the sum, but in too many pieces, tried no other disk.

**Fix.** A put that such a disk declines is planned once more, for the other disks. A spent write budget still declines it.

**Test.** `a_put_that_does_not_fit_among_its_lenders_own_pins_goes_to_a_node`.

**Cost.** A second plan for each such put.
