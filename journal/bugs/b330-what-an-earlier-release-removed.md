# B330: a backup from 0.3.0 can bring a value back

**Found by** the author of [B286](b286-one-lender-vouches-for-an-old-backup.md)'s fix (model-run), and widened by an independent test of it (model-run).

**How it shows.** 0.3.0's master is backed up, and goes on with other disks. A value on one of the first disks is removed or replaced. This release starts on the backup, only those disks mount, and the value is a hit.

**Cause.** 0.3.0 changed its disks with no witness. Take a second run, in which the master stops at the backup and is upgraded. The folder and the disks in reach are the same in both, byte for byte. An upgrade must
serve the value, so the restore does. So a rule can only refuse to end the value while its own disk is away.

## Fixed: this release removes it, after an upgrade from 0.3.0 or 70c00c5

B286's rule held only for an upgrade straight from 0.3.0 with no node. The value returned if the backup knew other nodes, if the first node came after the backup, or if 70c00c5 had run in between.

**Fix.** The first primary on a log from before version 6 logs `Upgraded`, which makes every disk that holds anything unaware.

**Tests.** `a_value_from_before_an_upgrade_ends_only_once_its_own_disk_knows_of_that`, which fails without the fix. Scripts of the three ways, with the earlier releases' own programs, now have their removes refused.
`a_backup_from_before_the_upgrade_brings_no_removed_value_back` now expects that of its removes too.

**Cost.** After such an upgrade, the keys on a node or lender that stays away can't be removed or replaced, and purges wait, until it is forgotten or replaced in place. `status` names it, and the retention does not forget it.
Other keys go on, and no object is lost. The engines' keys change with these upgrades, so they don't meet it. Log entries and snapshot contents are version 7.

**Not taken.** Changing what a doubt does. A replay of f423c88's log would then refuse puts that it had confirmed.

## What that left

| Way | Tried | Result |
|---|---|---|
| The earlier release removed it | | No rule can cover it. The removal has happened, and the restore is an upgrade |
| f423c88 has run in between, with a node | `Upgraded` on a version 6 log too | It refused the remove. But such a log does not say whether it ever ran 0.3.0, so every upgrade pays, and the engines' keys need not change. After a plain one, a prefix that a departed worker had held could not be saved again. And a rolling upgrade found no primary, since the old masters can't read that entry. Undone |
| A key is first put after the upgrade. The backup runs with its own lender and takes another value, and the newer folder is put back without that lender | No put while a disk is unaware, which is [B285](b285-departed-lender-at-an-upgrade.md)'s outage again | After a plain upgrade with one departed lender, every put was `UNAVAILABLE`. Once that lender was forgotten, as `status` advises, the old value was served as before. Undone |

No other rule can cover the last. Its three steps are two plain upgrades and a plain restart, each beside disks that have seen nothing of the other history. Refusing any of them stops a cluster that has only lost a worker.

## The fix

All of that assumes that an upgrade needs no operator. Now a folder of 0.3.0 [serves and takes nothing](../one-panel.md) until one has vouched for it, and unaware disks are gone.

**Test.** `a_backup_from_0_3_0_serves_and_takes_nothing`, on files that 0.3.0 wrote.
