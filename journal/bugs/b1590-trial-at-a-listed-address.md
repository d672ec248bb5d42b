# B1590: a backup's trial at a listed address stopped the real cluster

**Found by** an independent test of the recovery fixes (model-run).

**How it showed.** A spare ran at a retired master's address, which the real nodes still listed. They stored the trial's recovery, and the real masters stood down for it.

**Cause.** A trial has its cluster's id, and a process followed the highest epoch of that id at any of its addresses. Workers did too.
A master that restarted with the old list also stood down for the first greeting from there.

**Fix.** The two groups share no member. A process keeps to the group whose primary it has followed, or at its start to the one with more of its addresses,
and hangs up on the other (`binding/outsiders.rs`). A group that it met while its own was serving stays shunned through an outage of its own.
A master takes no word of a recovery from a non-member's greeting, and ignores an order to recover while a master within reach has a primary.

**Tests.** `a_trial_of_a_backup_at_listed_addresses_is_shunned_even_while_the_real_masters_restart`, `a_new_process_keeps_to_the_masters_that_have_most_of_its_addresses`,
and `a_master_that_restarts_with_a_spare_on_its_list_does_not_stand_down_for_the_trial`.

**Cost.** After a real restore at new addresses, a running process that lists both groups moves only once no old master answers.

**Rejected.** A new id for each restore would make every node and worker refuse a real one.

**What no rule closes.** A process that starts with a list of mostly the trial's addresses, or while no real master answers, sees just what it would after a real restore.
Processes of 0.4.0 have no such rule.
