# B1305: a restored disk took a second new id, and never opened

**Found by** an independent test of the nodes (model-run).

**How it showed.** The primary was handed over while it adopted a restored disk. The disk never opened.

**Cause.** The node went on describing the file as it was at its start. Entries that had since been adopted then looked like writes that it lacked.

**Fix.** A file that has taken a new id no longer offers that description. The new id's only records are of entries that this node has itself described.

**Test.** `a_file_is_not_behind_the_id_that_it_has_just_taken`.

**Cost, and what is left.** It costs nothing.
