# B2007: an interrupted `backup` left a hidden file

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** Ctrl-C left a `.kvkeep-` file in the backup's folder.

**Cause.** The backup was written under a temporary name, and a signal runs no clean-up.

**Fix.** It is written to a file with no name, which gets one only when it is whole. That covers SIGKILL too.

**Test.** `a_backup_that_is_interrupted_leaves_no_file`, which failed before the fix.

**Cost.** A file system that can't link such a file, such as NFS, has it copied at the end, and a signal during that copy still leaves a file. No test runs that path.

**What failed.** The first version set the file's mode afterwards, so `backup` failed on a mount that refuses `chmod` (B2059, found by an independent test, model-run).
The file is now made with its mode. Only that tester's script showed it, since it needs a FUSE mount.
