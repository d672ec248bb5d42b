# B112: a removed value returned from a backup that named no witness

**Found by** an independent test of the second fixes of the witnesses (model-run).

**How it showed.** The last witness was forgotten while a lender was away, and the sole master was backed up. A new node witnessed a remove.
On the backup, with that node down, the lender served the value.

**Cause.** The last panel left although records remained. The next was seated with nobody's agreement, and a roll call with no panel ends on silence.

**Fix.** Records are never left without a panel. Where the last one leaves they get one vacant seat, which any disk may take, and which no roll
call can hear. This also covers nodes that had no seat and are dormant. `Retire` is a new kind of log entry, so that an older log is applied as it was.
A log that an earlier build left with no panel is like [B111](b111-backup-from-before-the-upgrade.md)'s.

**Tests.** `a_backup_from_while_every_witness_was_forgotten_brings_no_value_back`, and the model, which fails with `RecordsOutliveSeats`.

**Cost.** A restart of the masters before any disk has taken that seat dropped those records: [B164](b164-restart-with-every-witness-forgotten.md).
