# B111: a backup from before the upgrade can bring a removed value back

Open. **Found by** reading, in an independent test of the fixes of the witnesses (model-run), and then shown on real processes.

**How it shows.** A cluster of 0.3.0 is upgraded with one node down, and a value on that node is removed. The masters' backup from before the
upgrade is then restored while only that node is up. After a lease the value is a hit.

**Cause.** An older log names no witnesses, so its roll call ends on silence. Restoring it can't be told from the upgrade itself.

**What was weighed.** No fix was built. None can be complete: the upgraded masters don't know which disks an earlier backup names, so they can't
make sure that those witness anything. A backup with the same disks could be covered, by taking an older log to name a panel of its disks.

| That panel | Its fault |
|---|---|
| The disks that are not dormant | Nodes that stopped a lease before the masters are left out, so the backup and the upgrade name different panels |
| Every disk that the log knows | Departed disks can make up half of it. The upgrade would then hide every object, and stop removes |

Either would also hide everything at an upgrade that one node of two misses.

**Script.** `backup_from_before_the_upgrade.py`
