# B55: a rotation skipped a missing role, and a cut credential was loaded

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With `node.pem` moved out of the folder, a rotation locked every node out. A copy that ended after its first authority was loaded, and the node
stopped trusting the masters.

**Cause.** Only the files that were found were issued again. Nothing marked a file's end.

**Fix.** The four roles' files are always issued. A file says how many authorities it holds. Earlier files, which don't, are read as before.

**Tests.** `a_rotation_writes_a_roles_file_that_was_moved_out` and `a_copy_that_is_cut_anywhere_is_neither_loaded_nor_called_the_latest`.
