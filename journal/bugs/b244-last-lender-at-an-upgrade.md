# B244: the last lender to stop is the only witness at an upgrade from 0.3.0 too

Open. **Found by** an independent test of the third fixes of the witnesses (model-run). It is the price of [B111](b111-backup-from-before-the-upgrade.md)'s fix, which returned a removed value.

**How it shows.** With no node, five lenders of 0.3.0 stop, the last within a lease of the master. All but that one return after the upgrade. Everything is hidden, and `forget` drops it.

**Cause.** The log's lenders in service become its witnesses, which gives the panel of [B162](b162-last-lender-to-stop.md).

**What was weighed.** No fix was built. The log does not say when it ended, so lenders that went dormant just before can't be told from those that left days ago. Seating
those would cost every object wherever workers have been replaced. Going by the time of the start would let an upgrade and a later restore name different disks.

**Script.** None of its own, since it needs 0.3.0's programs. `lenders_stopped_slowly.py` shows the same panel.
