# B1011: one tenant's lent disk emptied every tenant's cache

**Found by** an independent test of the documented limits (model-run).

**How it showed.** A restore dropped the objects of a tenant that had lost nothing.

**Cause.** `recover` answered any alarm by forgetting every disk.

**Fix.** If only lent disks are ahead, the primary names their tenants, and the command purges those.

The simulator then found that a dormant lent disk never opened if it mounted while that purge was in the log (`--turn-back` 1881). Its mark was forgiven between the check and the decision, so it was fenced with no new mount. It now mounts again.
It also found a disk that stayed refused through every purge (`--emptied` 47). A purge began a new epoch only for a logged alarm, which an earlier purge may have ended. A purge now begins a new epoch for a refused disk too.

**Test.** `a_lenders_lost_mark_makes_no_recovery_empty_the_cache`, `a_lender_whose_alarm_an_earlier_purge_overtook_opens_after_the_next`, and `a_dormant_lender_that_mounts_while_its_purge_is_in_the_log_opens`.
