# B400: a master's start revives pins that had ended

**Found by** reading (model-run), and then shown on real processes. It was a known cost of [B9](b09-pins-lost.md)'s fix.

**How it shows.** Pins on a fifth of the disks lapse, and larger objects are pinned in a sixth. After a restart of the masters, a flood evicts 12 of those 20.

**Cause.** A record keeps its pin for ever, and only the policy knows that it has ended. After a start the old and the new together pass the bound, and the largest are lifted.

**Considered** at first, and not built:

| Way | Why not |
|---|---|
| Trust a snapshot's ranks | They are read on another thread and can lack a new pin, which was B9. Increments and the log hold no lapse at all |
| After a start, lift the oldest pins and not the largest | A lapsed object that is read again is not old. And a large pin that had been lifted would now displace small ones in use, which is a new loss |
| Log the end of a pin | That would fix it, but needs a new command that a primary logs unasked. It can't tell that a standby still runs f423c88, which would stop at that entry. Losing the standbys in a slow upgrade was judged worse |

**Fix.** The end of a pin is logged after all, since this upgrade stops every master. See [pins](../pins.md).

**Test.** `a_restart_revives_no_lapsed_pin`
