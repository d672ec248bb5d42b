# B330: a backup from 0.3.0 can bring back what that release removed

Open. **Found by** the author of [B286](b286-one-lender-vouches-for-an-old-backup.md)'s fix (model-run). It is what that leaves.

**How it shows.** 0.3.0's master is backed up. The lender that was in service stops, and others witness the removal of its value, still under 0.3.0. This release starts on the backup, only the first lender
mounts, and the value is a hit.

**Why no fix is possible for that.** Take a second run, in which the master stops at the backup and is upgraded. The folder and the one lender are the same in both, byte for byte, and 0.3.0 can't be changed.
An upgrade must serve that value, so the restore does. The same holds for nodes.

**With nodes,** a removal by this release can return too, if 0.3.0 had gone on without most of the backup's disks and these have been down ever since. B286's rule would cover that, if it held for every dormant disk.
But then each worker that had lent a disk and left, in any cluster, would hold up its keys and its tenant's purges after a plain upgrade, until it was forgotten by hand. Such a backup would still be unsafe for the reason above,
so that was weighed and not done.

An independent test of that fix (model-run) showed three more ways, none of which had a fix tried:

- The cluster had no node at the backup, and got its first under 0.3.0. That is the case above.
- It ran 70c00c5 before this release. That one names witnesses, so no disk becomes unaware. Covering it would put B286's cost on those upgrades too.
- A key is first put after the upgrade. The backup then runs with its own lender and takes another value, and the newer folder is put back without that lender. That is [B163](b163-newer-folder-put-back.md)'s argument:
  the backup names no disk that knows. With two lenders [B285](b285-departed-lender-at-an-upgrade.md)'s outage used to prevent it, by refusing the first put.

**Tests.** `an_old_backup_hears_a_witness_of_what_its_own_release_removed` is expected to fail. `old_release_removed_past_its_backup.py` and `old_backup_knows_other_disks.py` in `tests/known_bugs/witnesses` need 0.3.0's programs, so CI does not run them.
The way through 70c00c5 has no script there.
