# Two removes of one object both said REMOVED

**Found by** an independent test of the core (model-run).

**How it showed.** Two clients removed one key at once, and both were told `REMOVED`, in 200 of 200 pairs. No order of the calls gives that.

**Cause.** The primary answered `Done` once the command was applied, whether or not it had removed anything.

**Fix.** Only the first remove of an object that the key holds is `Done`. Any other is told what the key holds then, so it ends as a
miss, or goes on to remove the value that has taken its place.

**Tests.** `of_the_removes_of_one_object_only_the_first_is_done`, `a_resent_remove_that_finds_its_object_gone_cannot_tell_who_removed_it`.

**Cost.** A remove that was sent again after a failover, and finds its object gone, is `UNAVAILABLE`, as a put is in that case. The log
does not say who removed it. It used to say `REMOVED`.
