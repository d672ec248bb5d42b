# B1590 and B1592 to B1594: what the fixes to recovery left

**Found by** an independent test of the fixes to recovery (model-run). All are **open**, and no fix has been tried. `tests/known_bugs/open.txt` has their scripts.

| Bug | How it showed | Cause |
|---|---|---|
| B1590 | A trial with copied disks used a retired master's address, which the real nodes still listed. In 3 of 7 runs they stored the trial's recovery, and the real cluster stopped | Not traced. B1018's fix limits only whom the spares dial |
| B1592 | An interrupted `recover` still ends a drain | B1541's fix keeps the drains only in the command's memory |
| B1593 | After a failover to 0.4.0, `purge` says that it was refused, though it has run | That release does not know the repeated request |
| B1594 | A waiting `masters add` undoes a confirmed `masters remove` | Since B1402's fix it repeats its request, even after it has seen the member listed |
