# B390: a primary that kept stalling confirmed no remove

**Found by** an independent test of [B315](b315-service-just-after-a-thaw.md)'s second fix (model-run), which caused it.

**How it showed.** The primary's core thread stalled for 0.35 s after each 20 ms of work, which causes no election. Puts were saved, and every remove was `UNAVAILABLE`. Those whose clients had given up went on taking entries in the log.

**Cause.** A remove waits for an entry that shows service. A witness's answer showed that only if it had been asked since the last stall, and here every round trip spanned one.

**Fix.** It also does if it was asked within the last 2 s, stalls included. That is as recent as a leader's majority must be.

**Test.** `what_a_disk_was_asked_before_a_stall_shows_service_only_if_that_was_just_now`, which fails without the fix. The tester's scripts pass, and the log stands still once the clients have gone.

**Cost.** A primary that thaws within 2 s of a grant, with a recovery forced in between, raises the alarm. It has then confirmed something beside that recovery.

Witnesses that take longer than that are [B391](b391-removes-with-slow-witnesses.md).
