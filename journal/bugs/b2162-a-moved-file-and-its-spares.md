# B2162 and B2180: a moved file kept too many of its spares, and then too few

**Found by** two independent tests (model-run), of [B2101](b2101-a-restored-file-trusts-a-lent-spare.md)'s fix and of its first mend.

**How they showed.** A node's moved file adopted its spares of a lender's objects as ordinary copies, and another tenant lost 3 or 4 of 58 objects to them (B2162).
Once it dropped those, it also dropped a spare that a keep had counted as its copy on a node. If the worker left before the repair, 7 to 10 of 12 kept objects were `UNAVAILABLE` (B2180). The code before B2101's fix did that too.

**Cause.** A spare stays marked as one when a keep comes to count on it.

**Fix.** A node's file adopts its spare of a lent object only if that is kept or pinned.

**Test.** `a_restored_file_drops_its_spare_of_an_object_on_a_lent_disk_unless_that_is_kept`. Each of its two cases failed without its mend.

**Cost.** A pinned object's spare becomes an ordinary copy when its file is moved.
