# B2700: a mistyped path in a reloaded list closed a disk

**Found by** an independent test of reloads under load (model-run). No release had it.

**How it showed.** With one wrong letter in a path, or in its `=SIZE`, a SIGHUP closed the serving disk and formatted a stray file, which then took puts. With a wrong folder the node closed all
its disks and ran on with none: 3,104 of 3,230 gets were `UNAVAILABLE`. The objects came back with the right list, but for those that had been saved in the stray files.

**Cause.** The node followed any list that parsed, and a mistyped path reads as one disk that goes and another that comes.

**Fix.** A list that names a new disk, and leaves out a working one that holds objects, is refused whole. An empty or failing disk can still be swapped in one reload, which a node with one drive needs.
A size with a mistyped unit is refused at a start too, unless a file of that name exists.

**Test.** `a_mistyped_path_closes_no_disk_that_holds_objects_and_makes_no_file` in the command's `operations` tests.
