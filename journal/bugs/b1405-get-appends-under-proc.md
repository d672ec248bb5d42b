# B1405: `kvkeep get` appended to a file under /proc/PID/root

**Found by** an independent test of the clients (model-run).

**How it showed.** The command said `HIT`, and the file held its old contents and then the object. A new file could not be made there, and a dangling link was replaced.

**Cause.** Every path under `/proc` was taken for a descriptor.

**Fix.** The command follows the links of the last name itself, and only one in a folder `/proc/…/fd` is a descriptor. It no longer resolves the folders,
since `/proc/PID/root` reads as `/` and would lead to the host's file in place of the container's.

**Test.** `tests/python/test_get_into_files.py`. It tries no second mount namespace.

**Cost.** None.
