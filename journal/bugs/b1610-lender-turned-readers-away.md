# B1610: after B1309's fix, a lender turned readers away

**Found by** an independent test of that fix (model-run).

**How it showed.** With a limit of 256 open files and 100 readers at once, about 50 of 800 loads failed, though under half of the descriptors were in use.

**Cause.** Every worker's server got a quarter of the descriptors. A peer's reader falls back on the node, but a lent disk's reader can't.

**Fix.** A server with a disk keeps seven eighths, as before. Its idle sessions still make way early.

**Test.** `test_a_lender_takes_readers_while_it_has_descriptors`, which failed before the fix.

**Cost, and what is left.** Readers that are all busy at once can still take most of a lender's descriptors.
