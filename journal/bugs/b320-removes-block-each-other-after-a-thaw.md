# B320: two removes that missed as a thaw ended both timed out

**Found by** an independent test of [B315](b315-service-just-after-a-thaw.md)'s fix (model-run), which caused it.

**How it showed.** Two workers removed absent keys while the primary was paused for 0.45 s now and then. In 2 of 3 runs both got `UNAVAILABLE` after their whole timeout.

**Cause.** The first remove waited for an entry that was not yet applied, and the second for an earlier position. The witnesses are asked only for the newest answer's position, so the first blocked both.
They were also asked again and again for a mark that they already had.

**Fix.** Positions in a tenant's queue never fall, and a witness is not asked for more than the log has applied. Since the second fix of B315, an answer is queued only once its entry has been applied.

**Test.** `removes_that_miss_on_either_side_of_the_end_of_a_thaw_are_both_answered`, which fails without the fix.

**Cost.** Such a remove may wait for the next round, up to 50 ms.
