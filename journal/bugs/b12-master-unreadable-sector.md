# B12, on masters: one unreadable sector stopped a start

**Found by** a review by reading (model-run).

**How it showed.** It was not run on a real drive. A folder whose reads fail at one offset could not be opened, even if the offset lay in an increment that nothing needs.

**Cause.** Damage was expected as wrong bytes, and any error from a read ended the start.

**Fix.** The log is read again block by block, and what can't be read counts as damage. An unreadable snapshot gives way to the older one, and keeps its name. If that costs history and
the rest names no other master, the start still fails and changes nothing, since the fault may pass and nothing else could bring the history back.

**Tests.** `consensus/src/disk/faulty_tests.rs`.

**Cost.** None on a sound drive.
