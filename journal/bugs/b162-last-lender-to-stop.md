# B162: the last lender to stop is the only witness

**Found by** an independent test of the second fixes of the witnesses (model-run).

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

**Why the four can't take over when they return.** They have later marks than any log that names only the fifth, so a restore of that would be caught. But stop everything where the script restarts the masters,
and run such an older folder with the fifth alone. That is a plain restart of a fleet that has shrunk, so it must replace a key that the four hold. Now the fifth dies, and the newer folder is put back with the four.
Every process in reach is as in the script, and the old value must not be served.

So no fix is possible while a lone lender may replace a dormant disk's keys. Making each disk a witness of its own values, as [B286](b286-one-lender-vouches-for-an-old-backup.md)'s fix does once, would end that in every
fleet that scales down, and break the promise that such keys can be replaced.

**Fix.** That argument assumes that lenders sit. They [no longer do](../one-panel.md), and a cluster of lenders runs a witness.

**Test.** `after_lenders_stop_slowly_the_last_may_stay_away`
