# B164: a restart with every witness forgotten dropped what absent disks held

**Found by** the author of [B112](b112-backup-with-no-witness.md)'s fix (model-run), whose price it was.

**How it showed.** The only node was forgotten while all of a tenant's lenders were away. The masters restarted before a node or one of those lenders had come, and the
lenders' objects were dropped.

**Cause.** The records were left with a vacant seat. Any newcomer could take that and witness a removal, so no roll call could vouch for them.

**Fix.** If no disk is up to take a vacant seat, the absent ones do: the nodes that had no seat, or else the lenders that left last. `forget` returns only after that.

**Tests.** `a_restart_with_every_witness_forgotten_keeps_what_absent_disks_hold` and `nodes_that_had_no_seat_keep_their_objects_if_every_witness_is_forgotten`.
`a_backup_from_while_every_witness_was_forgotten_brings_no_value_back` now requires that a newcomer alone can't remove the object.

**Cost.** Removes of those objects wait until the absent disks return or are forgotten, and so do all puts if the masters restart before a node has come. Starting the new node before the `forget` avoids that.
