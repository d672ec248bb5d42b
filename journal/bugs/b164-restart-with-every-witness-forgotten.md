# B164: a restart with every witness forgotten dropped what absent disks held

**Found by** the author of [B112](b112-backup-with-no-witness.md)'s fix (model-run), whose price it was.

**How it showed.** The only node was forgotten while all of a tenant's lenders were away. The masters restarted before a node or one of those lenders had come, and the
lenders' objects were dropped.

**Cause.** The records were left with a vacant seat. Any newcomer could take that and witness a removal, so no roll call could vouch for them.

**Fix.** If no disk is up to take a vacant seat, the lenders that left last do. `forget` returns only after that.

**Tests.** `a_restart_with_every_witness_forgotten_keeps_what_absent_disks_hold`.
`a_backup_from_while_every_witness_was_forgotten_brings_no_value_back` now requires that a newcomer alone can't remove the object. `a_backup_with_a_vacant_seat_brings_no_value_back` has its old scene.

**Cost.** Removes of those objects wait until the absent disks return or are forgotten, and so do all puts if the masters restart before a node has come. Starting the new node before the `forget` avoids that.
If no node comes, those lenders are the last to have stopped, as in [B162](b162-last-lender-to-stop.md).

## Still open: nodes that had no seat

Seating those too was tried. It caused [B245](b245-dead-spare-inherits.md), which was worse, and was undone. Either a new node may remove their objects alone, and then a log from
before it came can't vouch for them, or it needs their word. To need that only for their own objects would take a second panel among the nodes, which was not built.

**Script.** `restart_with_every_witness_forgotten.py`
