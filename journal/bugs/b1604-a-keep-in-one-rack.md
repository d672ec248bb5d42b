# B1604: both copies of a keep went to one rack

**Found by** an independent test of copies (model-run). It came with B752's fix, and was never released.

**How it showed.** With racks of nine nodes and one, 22 of 150 kept objects stayed in one rack. Repairs moved others apart, and so filled the small rack with keeps.

**Cause.** A rack with no room for more keeps counted as not open, so copies were no longer kept apart.

**Fix.** Room for keeps has no say in that. Such an object is saved in two racks, and its keep is declined.

**Test.** `a_keep_that_a_small_rack_has_no_room_for_is_declined_and_not_put_in_one_rack`.

**What is left.** Repairs and drains keep to three quarters of the nodes together, and not of each disk. By reading, keeps that were saved while a small rack was away can still fill it.
