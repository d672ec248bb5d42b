# B1505: puts that queued for room stopped every repair and drain

**Found by** an independent test of the core (model-run).

**How it showed.** While one tenant's puts queued at its quota, no tenant's lost copies were made again, and `status` listed nothing.

**Cause.** A repair went after all puts, so it never had its turn while any waited. Once 32 repairs waited, no other was looked at.

**Fix.** A repair takes an ordinary place in the queue. It asks only once a round, when waiting puts have refilled the allowance, so it may use a second one.

**Test.** `puts_that_queue_at_a_quota_or_on_full_disks_hold_up_no_repair`.

**Cost.** Under overload, puts share the room that comes free with repairs and drains. Those may take what is under way on a full disk to 10%.
