# B752: keeps filled the disks that outlived the others

**Found by** the simulator, with `--turn-back --keeps --replay 8401314`.

**How it showed.** One node's disk was replaced five times. The last one ended 97% full of kept objects, and a put of one block was refused.

**Cause.** Keeps may take a quarter of all nodes' disks, and three quarters of those in service. A dead disk is in service until its lease ends. Keeps that are granted meanwhile all lie on the survivors, and can't be ended as pins are.

**Fix.** A new keep must leave a quarter of each disk that it lies on. By itself that would decline keeps that fit, since a chain lies on few disks. So placement steers saves with `keep`, and counts those whose keep has yet to be asked for.
Leaving out silent disks was tried first, and undone: a dead disk is not silent at once.

**Test.** `keeps_leave_a_quarter_of_the_last_disk_while_the_others_have_only_just_died` and `one_save_can_keep_up_to_the_limit_on_unequal_disks`.

**Cost.** A block that is stored already can't be kept while pins and keeps have three quarters of its disk.
