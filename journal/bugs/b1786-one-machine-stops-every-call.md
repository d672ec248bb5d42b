# B1786: losing one machine stopped every call

**Found by** an independent test of [B28's lease](b28-two-clusters-after-recover.md#the-lease) (model-run).

**How it showed.** One master died with the only witness, or with the rack that had two nodes of three. All 30 gets and 10 puts on the remaining disks were `UNAVAILABLE`.

**Cause.** That master and those witnesses were enough for a `recover`, and the others can't tell dead from cut off. So either they must stop, or such a recovery must need more.

**Fix.** It needs more. Where one host or rack has most of the seats, the two disks that have been mounted longest outside it are deputies (`master/deputies.rs`). They may be lent.
A deputy's answer renews the lease, and a recovery that leaves a quorum behind must be stored on every deputy that its log names.

The recovering log may be behind. So a deputy counts only once every member has stored an entry from after its own was committed, and only while the log has named it without a break.
The primary tells the standbys which ones count. Nothing new is logged but a barrier.

A lender used to get no recovery's number. The simulator then showed a primary that met one and raised an alarm, where a node's would have deposed it.
It now stands down for a lender's too, if that bears the masters' signature.

**Tests.** `consensus/tests/tenure_model.rs` holds in 56,595 states, and each of six shortcuts lets both sides serve. The stories are in `master/tests/stories/recoveries/tenure.rs`.

**Cost,** only where one host or rack has most seats.

- If most masters and a deputy are lost together, `recover` makes a new, empty cluster, where it kept the remaining disks' objects. The lone master sees the same as if those had been cut off and were serving.
- A lone master whose folder is restored or damaged can't know the deputies. It must first be joined by the other masters. So a backup of several masters that is restored at new addresses gives a new cluster ([B1951](b1951-restored-master-asks-no-deputy.md)).
- Calls still stop if both deputies leave while that machine is away, until the absent master is removed.

**What no rule closes.** There are no deputies [until an upgrade from 0.4.0 is finished](b1950-old-release-asks-no-deputy.md). The other masters see the same whether the absent one is dead,
or has gone back to 0.4.0 and been recovered with those witnesses alone. They must stop in the second case.

**Not covered.** A master on a drive snapshot does not know that it is old. If it lacks a deputy and is recovered while the others run, they serve beside it ([B2008](b2008-a-master-recovered-from-a-snapshot.md)).

**Rejected.**

| Rule | Why not |
|---|---|
| An absent learner does not count as absent | It can be recovered just as a voter can, and the first 30 s would still be an outage |
| Seat the witnesses so that no rack has most | A sole witness can't be spread. Two seats would need an operator whenever one node died |
| Serve if the absent masters and witnesses share a machine | The log does not know a master's machine or rack, and pods on one machine have different addresses |
| A recovery needs every disk outside | Among many lenders one is always gone |
| Prefer nodes as deputies | The witness that an operator starts during the outage would displace the only ones that count |

**Closed in 0.6.0,** by [one id, one history](../one-history.md): from level 3 a primary needs no lease on its witnesses. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `master_and_most_witnesses_die` and `the_loss_of_a_rack_stops_no_get_or_new_put_before_or_after_the_upgrade_is_finished`. Its script and control pass from 0.5.0. The script has been deleted.
