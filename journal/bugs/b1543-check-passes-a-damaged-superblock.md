# B1543: `check --disk` passes a file with a destroyed superblock

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With either superblock overwritten, it exits with 0 and says nothing.

**Cause.** Not traced. A start takes whichever superblock is whole, and the check does not report the other.

**Fix.** **Open.** None has been tried.

**Test.** `tests/known_bugs/open.txt` has its script.

**Cost, and what is left.** Nothing has changed.
