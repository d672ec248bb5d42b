# B99: one get of a slow bad sector stops the disk's puts for 7 s in every 22

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Effect.** Puts with a 1 s deadline were still failing after 120 s. On c63b927 they failed in the first 18 s only.
- **Cause.** The nine tries run inside the flush (`Flush::write`), and a drive can take seconds to give up on a sector. By reading, three such objects
  keep the flush busy all the time.
- **Proposal.** Try suspects on a disk thread.
- **Script:** `slow_bad_sector_stops_puts.py` (2 minutes).
