# B1715: a trial with no disks at a listed address stops the real workers (open)

**Found by** rerunning [B1590](b1590-trial-at-a-listed-address.md)'s script with gets during the trial (model-run).

**How it shows.** With no spare nodes, `recover --nodes-lost` makes a new cluster. If a spare has an address that real workers still list, they hit none of 30 keys.
The real masters and nodes are unharmed, and a new worker hits all 30 once the spares have stopped.
An independent test (model-run) found as B1785 that a node or worker which starts during such a trial refuses the real masters even afterwards.

**Cause.** The new id succeeds the real one, and a worker that meets both refuses both.

**A likely fix.** Shun a successor that shares no member with a cluster that is serving, as is done for the same id. It must not let a replaced cluster's return revive removed values. It has not been tried.

**Script.** `tests/known_bugs/recovery/diskless_trial_stops_workers.py`.
