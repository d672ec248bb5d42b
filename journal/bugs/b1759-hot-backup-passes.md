# B1759: a backup of a quiet cluster passed for the original

**Found by** an independent test of the fixes of K7 and K15 (model-run).

**How it showed.** After 30 removes and a stop at once, a backup from 10 s earlier was written over the files, and all 30 hit.

**Cause.** The attribute was raised once a second, and only by a flush. A burst's first flush set it to the backup's own number, and nothing noted the rest.

**Fix.** Eight changes a second are noted at once, and the rest when that second ends.

**Test.** `a_burst_is_noted_as_it_begins_and_again_once_it_is_over`.

**Cost.** Up to eight changes of an attribute each second. A busy disk that stops within a second of its backup still can't tell.
