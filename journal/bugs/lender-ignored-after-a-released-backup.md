# A lender's sign of lost history was taken for damage

**Found by** an independent test of [signed marks](../signed-marks.md) (model-run). It was never released.

**How it showed.** A backup that 6b3d1a5 wrote, of the masters and every node, was restored after the upgrade. A worker had begun to lend a disk in between, and started last.
Its disk was refused as damaged, no alarm rose, and 174 of 174 gets of removed keys gave their old values.

**Cause.** The restored log made a second secret. Once its own disks had mounted, it believed no mark that was signed with the first.

**Fix.** A log that had disks before it had a secret believes every lender's mark. A false one stops only the lender's own tenant, which could remove its objects anyway.

**Left.** A node that was added after such a backup, and starts after all the restored ones, was still refused with no alarm: see [K6](k6-false-mark-after-an-old-backup.md).

**Test.** `an_upgraded_log_believes_a_lender_whose_history_had_another_key`.
