# K2: a disk that returned after `recover` cost the whole cache

**Found by** reading, and shown by an independent test of the documented limits (model-run).

**How it showed.** `recover` kept the cache with one node down. That node returned with the mark of three lost puts, and the second `recover` dropped all 60 objects.

**Cause.** Any lost mark raised the alarm, though most witnesses had shown by then that the lost history confirmed no removal or replacement.

**Fix.** The log notes each recovery with a digest of its witnesses. Once its roll call has ended, a lost mark with that digest is forgiven on a disk that lacks the recovery's number.
The primary first moves to a later epoch than the mark's. A disk counts as a witness only once it holds the number, so one without it has witnessed nothing since.
This was rejected earlier, since both sides could save one new key. [B28](b28-two-clusters-after-recover.md)'s lease ends that.

A note is an empty epoch whose nonce holds it (`history_notes.rs`). A new command would have needed a level, and a restore can lower that.

**Tests.** `a_disk_that_a_recovery_went_on_without_costs_no_object_when_it_returns`, and the two after it. The model has the rule, and fails if it forgives during the roll call.

**Cost.** A recovery takes one more epoch. If the witnesses' drives were put back by snapshots together with the masters, removed values were served until a newer disk mounted.
After a `recover`, that disk now raises no alarm. No process can tell that case from this one.

**Rejected.** Dropping only the earlier objects is right in both cases. But a record does not say when its object was saved, and a repair gives an old one a new generation.

**What is left.** A mark with other witnesses still raises the alarm, since those may have confirmed removals ([B490](b490-merge-after-the-seats-moved.md)).
So does a disk that returns during the recovery's own roll call, which counts as having been there.
