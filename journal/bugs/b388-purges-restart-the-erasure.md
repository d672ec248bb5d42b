# B388: each purge began a disk's erasure again, so repeated ones never reached its end

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** A disk needed 15 s to erase, and `kvkeep purge` gave up after 10 s with "the master stopped answering". After five tries, or purges of other tenants, a quarter of the first tenant's bytes were still in the file.

**Cause.** A new purge replaced the walk under way with one from the start of the disk.

**Fix.** The new walk begins where the last had got to, and wraps round. So each purge's bytes are gone after one pass. The command's error says that a large disk needs a longer `--timeout`, and where to see its progress.

**Test.** `an_erasure_reaches_the_end_of_the_disk_however_often_further_purges_come`, which fails without the fix.

**Cost.** None. A disk still counts as `purge_unfinished` until a whole pass has followed the last purge.
