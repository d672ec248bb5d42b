# B164: a restart with every witness forgotten dropped what absent disks held

**Found by** the author of [B112](b112-backup-with-no-witness.md)'s fix (model-run), whose price it was.

**How it showed.** The only node was forgotten while all of a tenant's lenders were away. The masters restarted before a node or one of those lenders had come, and the
lenders' objects were dropped.

**Cause.** The records were left with a vacant seat. Any newcomer could take that and witness a removal, so no roll call could vouch for them.

**Fix.** If no disk is up to take a vacant seat, the lenders that left last do. `forget` returns only after that.

**Tests.** `a_restart_with_every_witness_forgotten_keeps_what_absent_disks_hold`.
`a_backup_from_while_every_witness_was_forgotten_brings_no_value_back` now requires that a newcomer alone can't remove the object.

**Cost.** Removes of those objects wait until the absent disks return or are forgotten, and so do all puts if the masters restart before a node has come. Starting the new node before the `forget` avoids that.
If no node comes, those lenders are the last to have stopped, as in [B162](b162-last-lender-to-stop.md). [B336](b336-departed-heirs-stop-puts.md)'s fix has since given lenders the blank panel below instead.

## Nodes that had no seat

Seating those too caused [B245](b245-dead-spare-inherits.md), which was worse, and was undone. A new node needs their word, but only for their own objects.

**Fix.** If the nodes' last witness is forgotten while the others are away, a blank panel sits. Its roll call needs nobody, and any node may take its place. Each disk that holds anything, or has meanwhile, is then
unaware as in [B286](b286-one-lender-vouches-for-an-old-backup.md), until it has stored a mark from after that panel left.

**Tests.** `a_restart_with_every_witness_forgotten_keeps_what_a_node_with_no_seat_holds`, which takes the script's place, and `an_unaware_disk_holds_up_only_its_own_keys_and_purges_until_an_operator_gives_it_up`.
`a_backup_with_a_vacant_seat_brings_no_value_back` now takes its backup while the last `forget` is under way, and `a_backup_with_a_blank_panel_brings_no_value_back` takes it afterwards.
The model fails with `FenceMakesAware` and `BlankPanelForgetsEnds`. It also held with two values, in a search of 40 million states that is too large to keep.

**Cost.** The keys of disks that stay away can't be removed or replaced, and purges wait, until those return or are forgotten.
