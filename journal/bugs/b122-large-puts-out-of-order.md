# Large puts at a quota were not served in order

**Found by.** A rerun of B71's script on a loaded machine (model-run), in which 3 of 51 large saves timed out.

**Cause.** One large put at a time has a claim on the quota. It went to whoever asked next, and those that have waited longest ask least often.

**Fix.** They wait in line. A place lasts half of the time that its put had left, so that under overload no turn goes to a put that has given up.

**Tests.** `large_puts_at_a_quota_are_served_in_order`, `large_puts_that_have_given_up_keep_no_place_at_a_quota`. The timeouts themselves were not reproduced.

**Cost.** The claim stays free until the first in line asks again: up to 32 ms, or a second if it was killed.
