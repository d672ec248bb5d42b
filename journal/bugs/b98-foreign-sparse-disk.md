# B98: another cluster's sparse disk is filled

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

It has all its space allocated, and its time changed, before it is refused. `prepare_file` calls `reserve_holes` before any master is asked.
c63b927 left the file alone.
