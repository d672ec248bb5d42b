# B1313: a dot file or a partial file spoiled a new folder

**Found by** an independent test of the masters (model-run).

**How it showed.** A new cluster took no put until `resume`, and a second `restore` was refused after an interrupted one.

**Cause.** Opening a folder, giving it an identity and restoring it each had their own list of harmless names.

**Fix.** They share one.

**Test.** `stray_files_make_a_new_directory_neither_a_copy_nor_unfit_for_a_restore`.
