# B1755: a second backup that was written over a file passed for the original

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** After Monday's backup had been tried in place, Tuesday's served 30 of 30 removed values.

**Cause.** The first copy lowered the file's attribute to its own sequence number.

**Fix.** A file that was written over goes on from far above the attribute.

**Test.** `a_backup_that_is_written_over_its_file_takes_a_new_id_though_it_lacks_no_object`.

**Cost.** None.
