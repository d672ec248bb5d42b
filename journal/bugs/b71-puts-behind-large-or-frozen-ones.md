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

**Left.** A frozen writer can still use up the overdraft of a small record limit. Full disks that hold only some 50 blocks take few puts at once: the tester
saw an eighth of the earlier rate there, in one run.
