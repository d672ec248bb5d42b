# B752: keeps can fill the disks that outlive the others

Open. **Found by** the simulator, with `--turn-back --keeps --replay 8401314`. Nothing is lost, and no answer is wrong.

**How it shows.** One node's disk was replaced five times. The last one ended 97% full of kept objects, and a put of one block was refused.

**Cause.** Keeps may take a quarter of all nodes' disks, dormant ones included, and three quarters of those in service. A dead disk is in service until its lease ends.
Keeps that are granted meanwhile all lie on the survivors, and can't be ended afterwards as pins are. On an evenly filled cluster, that passes three quarters of the survivors
only if over two thirds of the room has gone.

| Fix | Verdict |
|---|---|
| Leave out silent disks when a keep is granted | Tried and undone. It stopped a story at the right count, but the seed still failed. A dead disk is not silent at once |
| Bound each node's disk at three quarters, as a lent one is | Not built. It would end this, but a chain lies on few disks, so small healthy clusters would decline keeps that fit. Placement would have to steer by pinned bytes too |

**Test.** `tests/known_bugs/disks/keeps_fill_the_last_disk.py`.
