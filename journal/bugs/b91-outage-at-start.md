# B91: a 2 s outage of part of a volume, at a start, erases half of the disk's objects

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Effect.** It is B12's own fault, met at a start. c63b927 refused the disk and lost nothing.
- **It takes** one leg of a striped volume that answers late, as at a boot. With stripes of 512 KiB, 7,872 of 16,000 objects miss for good, and with
  64 KiB, 452 of 900. `status` lists no problem.
- **Cause.** `salvage::read` (`core/node/src/salvage.rs`) gives blocks up after three rounds, 0.3 s in all, and sees an outage only if no block of the
  MiB can be read. The report then lacks those entries, and `Copies` clears their slots. `grow` reads the index in the same way.
- **Proposal.** Refuse the disk, or go on trying it as a late one, if more than a few blocks are unreadable.
- **Script:** `outage_at_start_erases_index.py`, and `--full` for the larger figure.
