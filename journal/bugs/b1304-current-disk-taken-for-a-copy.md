# B1304: a current disk was taken for an older copy

**Found by** an independent test of the nodes (model-run).

**How it showed.** After a frozen put and a plain restart, the only disk took a new id, and all 20,100 objects were hidden.

**Cause.** A mount lists only so many stretches of writes. The primary took those that were left out for writes that the file lacked.

**Fix.** The mount names the range that it left out, in an added field. Only the disk's full report can show a gap there.

**Test.** `the_report_decides_on_the_writes_that_a_mount_had_no_room_to_list` and `a_mount_names_the_writes_that_it_has_no_room_to_list`.

**Cost, and what is left.** A primary of 0.4.0 ignores the field.
