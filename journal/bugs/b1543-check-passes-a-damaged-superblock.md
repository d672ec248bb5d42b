# B1543: `check --disk` passed a file with a destroyed superblock

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With either superblock overwritten, it exited with 0 and said nothing.

**Cause.** The check read the file as a start does, which takes whichever superblock is whole.

**Fix.** It counts the damaged ones, names them and fails. A node's next fence mends the block.

**Test.** `an_audit_finds_either_superblock_damaged`.

**Cost.** None.
