# B162: the last lender to stop is the only witness

Open. **Found by** an independent test of the second fixes of the witnesses (model-run).

**How it shows.** With no node, five lenders stop over a lease apart, and all but the last return. Removes are `UNAVAILABLE`. After a restart of the
masters the four's objects are hidden, and a plain `forget` drops them.

**Cause.** Lenders' seats may shrink to one.

**What was tried.** A panel of three or more shrank no further than two, beside a [blank seat](b84-two-witnesses.md), so that either ended a roll call. That kept the objects
here. It caused [B246](b246-fleet-scales-down-and-up.md), which was worse, and was undone.

**Why no floor helps.** While one lender runs, a slow shutdown can't be told from a fleet that has shrunk to one worker.

| That lender alone | Then |
|---|---|
| May witness a removal, or pass on its seat | A log from that time must hear it, by [B84](b84-two-witnesses.md)'s argument. That is this bug |
| May do neither | A fleet that shrinks to one can't remove, and its later lenders' objects hang on disks that have left. That is B246 |

Only witnessing each value by the disks of its own time, as [B83](b83-early-lender.md)'s fix does once, would escape that. It would leave departed lenders' keys
impossible to replace, and was not built.

**Script.** `lenders_stopped_slowly.py`
