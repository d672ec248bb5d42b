# B14: the remedies for lost history lost more, or did not end the alarm

**Found by** independent tests (model-run) of the operator's tools and of stress.

**How it showed.** A crash in a `recover` that had lost nothing emptied the cache. After a second restore of one backup, `recover` exited 0 with the alarm on, and after four every node
stopped. A purge ended a lender's alarm only until the next handover, which lost all that the tenant had saved since. A master with the lost history stayed out after `recover`.

**Cause.** The verdict of a forced election was only in the winner's memory. The recovery's epoch was not above the disks' marks, and marks over 4,096 epochs ahead were refused.
Nothing recorded that a purge had dealt with a mark. Only a forced election let the primary overwrite a master, and then it did so for ever after.

**Fix.** The verdict is stored in the same write as the forced membership, and after it, so a torn copy errs towards emptying the cache. A recovery or a purge first moves the epoch past the
marks (`master/recovery.rs`), and a lent disk's mark from before its tenant's last purge proves nothing. Each `recover` raises the count of forced recoveries, and a history gives way only
to a higher count (`consensus/replica/forced.rs`).

**Tests.** `cli/tests/processes/recoveries.rs`, `a_forced_election_hears_every_survivor_and_logs_that_it_lost_nothing`, and the second half of
`after_two_old_disks_the_master_with_the_lost_history_is_not_taken_for_a_follower`.

**Cost.** A purge that ends an alarm begins a new epoch, so every disk is fenced again.
