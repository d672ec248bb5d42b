# B1741: hot spares were dropped and made again every five seconds

**Found by** an independent test of the fix of B404, which caused it (model-run).

**How it showed.** With two unequal racks and one small put a second, 20 hot objects were copied 195 times in 25 s, and reads dipped by 35% each time.

**Cause.** Any change to a crowded disk asked for an audit, though nothing could move. And every audit dropped the spares of objects with several copies.

**Fix.** Another audit is asked for only after a move, or for a disk that has not been searched. An audit leaves an object's spares if they are its only extra copies.

**Test.** `room_that_no_copy_can_move_to_is_searched_for_once_and_no_audit_drops_spares`.

**Cost.** None.
