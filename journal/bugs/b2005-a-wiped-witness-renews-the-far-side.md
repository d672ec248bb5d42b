# B2005: both sides of a `recover` served once a witness was wiped or forgotten

**Found by** reading, in an independent test of the lease (model-run). The simulator found the forgotten witness, with `--packed` at seed 56 of a build in progress.

**How it showed.** One master was cut off with two nodes of three, and recovered. One of those nodes was wiped, and came back beside the other masters.
They then served 10 of 30 values that the recovered side had removed, and saved new keys.

**Cause.** The [lease](b28-two-clusters-after-recover.md#the-lease) took a witness that was gone for one that could not have stored a recovery. It may have stored one before it went.

**Fix.** Only a witness that answers renews the lease. One that was replaced in place counts as silent, and so does a vacant seat.

**Tests.** `a_witness_that_was_replaced_in_place_renews_no_tenure_until_the_absent_master_returns` and `nor_does_one_that_was_forgotten` both failed before the fix.
The script of the wiped node went from 10 removed values to none, and the seed passed. With the fix, at 3396e1e8, none of 20,000 seeds of `--turn-back` failed.

**Cost.** If most witnesses are wiped or forgotten while a master is away, gets and puts are `UNAVAILABLE` until it returns or is removed. Before, only removes were.
That let `forget` stop a cluster which its deputies had kept serving ([B2056](b2056-forget-ends-the-deputies.md)).

**What is left** is [B2012](b2012-the-recovered-master-is-removed.md).
