# B93: B11 remains for a cloned machine

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Breaks** B11's rule that the original's "process must have gone". docs/recovery.md does call the same path and `--host` a restore.
- **It takes** a clone with the same label and path, as a cloned VM has by default, and an original that pauses for 15 s, or for 5 s across a handover.
  All 20 objects saved since the copy miss, also with the intact original back.
- **Cause.** `stands_in_its_place` (`master/src/primary/mounts.rs`) takes `holder.link.is_none()` for the process's end. It also holds after a lease
  and on a new primary.
- **Proposal.** Let an operator say that it is a restore, where the address and the lock both differ.
- **Script:** `cloned_machine_displaces_original.py`, and `--lease`.
