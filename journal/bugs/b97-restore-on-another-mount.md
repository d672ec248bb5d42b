# B97: a backup on another mount point is refused

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

A backup at the original's path, address and label is refused if the mount point differs, and the error says to put it in the original's place.
`stands_in_its_place` compares paths that mark their mount points. c63b927 took the backup.
