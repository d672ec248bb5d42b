# Puts at a quota waited behind large ones, and behind a frozen worker

This covers B71 and B72.

**Found by.** An independent test of the fixes of eviction (model-run). It was new with them.

**How it showed.** With no fault, saves of blocks over a 32nd of a quota slowed the tenant's small saves from 0.008 s to 0.3 s, and some timed out. A worker
that froze in a put of 8% of the quota stopped its tenant's puts for 31 s.

**Cause.** Nothing else evicted while a large put had a claim on the quota, and one always had. A put counted toward the 5% that may be under way whether or not it moved.

**Fix.** Large and small puts each have their own 5% of a quota, and small ones evict beside a claim. Puts that have been under way for 10 s keep no others
waiting, up to 5% of a disk, index or quota, or one larger put.

**Tests.** `small_puts_at_a_quota_do_not_wait_behind_large_ones`, `a_frozen_writer_holds_up_other_puts_for_seconds_and_costs_little`.

**Cost.** Puts that stall for over 10 s and then fail may cost twice as much of a full cache as those that time out sooner.

Full disks that hold only some 50 blocks take few puts at once: the tester saw an eighth of the earlier rate there, in one run.

## At the record limit

A frozen writer could use up all that may be under way there, and four puts of four then failed. That limit bounds memory, so nothing can be excused. While it keeps a put
waiting, stalled puts now keep only half, and the later ones start over. So writers that take over 10 s at the record limit may write half of their objects twice.
The test is `a_frozen_writer_holds_up_no_put_at_the_record_limit_and_costs_no_object`.
