# K2: a disk that returned after `recover` cost the whole cache

**Found by** reading, and shown by an independent test of the documented limits (model-run).

**How it showed.** `recover` kept the cache with one node down. That node returned with the mark of three lost puts, and the second `recover` dropped all 60 objects.

**Cause.** Any lost mark raised the alarm, though most witnesses had shown by then that the lost history confirmed no removal or replacement.

**Tried and undone.** The log noted each recovery with a digest of its witnesses. Once its roll call had ended, a lost mark with that digest was forgiven on a disk that lacked the recovery's number.
The script passed, and so did the simulator. But an independent test (model-run) put two of three witnesses' drives back together with the masters (B1788).
The third disk then raised no alarm, and 20 removed values hit for good, where they had hit only until it mounted. No process can tell that case from this one, and a wrong answer is worse than a loss.
`a_disk_that_a_recovery_went_on_without_raises_the_alarm` guards that.

**Fix.** The second `recover` now drops only the objects from before the first, which is right in both cases. A recovery or a restore that reaches every master leaves a seam in the log.
A repair gives an old object a new generation, so its record gets a flag. The earlier objects are then hidden and swept as those of an abandoned roll call are.
This needs level 2, most witnesses with no lost mark, and lost marks that are from before the seam and show no change of seats. Otherwise the cache is emptied, as before.

**Tests.** `a_late_disk_costs_the_objects_from_before_the_restore_wherever_they_have_moved_and_no_others` and `but_all_where_nothing_shows_which_are_later`.

**Cost.** One bit of each record, and one command at level 2.

**Guessed wrongly.** The first version left a seam after a minority's recovery too, trusting the lease. `a_disk_that_went_on_beside_a_recovery_after_lost_history_raises_the_alarm` failed:
the absent masters had seated another witness, and had removed a key that was saved after the recovery.

**What today's marks can't keep.** In each pair below, the masters hold the same log and the disks show the same marks, since a mark says neither what happened nor when.

- The earlier objects. The lost entries were three puts of other keys. Or they removed those objects, and the other witnesses were put back with the masters (B1788).
- The later objects, if a master was absent or dropped. The lost entries came before the recovery. Or that master's side ran on with clones of the witnesses, and they removed a later key.

No rule can keep the later objects. A review (model-written) showed that one could keep the earlier ones: a mark could carry the position of the last removal, replacement or purge.
That changes what disks store, and was not tried.

**Tried and undone, with no change of format.** A disk took a mark only from a fence or when it was asked to witness, and no longer from puts and heartbeats. Three lost puts then leave no mark.
The script passed, with all 60 objects and no alarm. But a disk that has no seat then learns of no removal, and its mark is what ends [K7](k07-everything-put-back.md).
A master and seven witnesses were put back to a drive snapshot, beside an eighth disk with no seat. Today that disk raises the alarm, and 10 removed keys miss. With the change all 10 hit, and `status` listed nothing.
Each of those ran once. The simulator's `--turn-back` failed too, at seed 2, on its check that a disk shows the mark that it was given.

**What is left.** The cache is also emptied if the lost history had two failovers or more, or if the seats differ from those in the late mark and not every node's disk had one.
Closing that would take a leap of the epoch at each seam, which would let a backup's trial outrank the real cluster, and a record of the seats at the seam.

**The notes** stayed, for B1013. Each is an empty epoch with a fixed nonce (`history_notes.rs`). A new command would have needed a level, and a restore can lower that.

**Closed in 0.6.0,** by [one id, one history](../one-history.md): there is no `recover`. A new cluster gives up the earlier objects openly, and a late disk costs nothing more. Its scene is in `crates/cli/tests/processes/one_history`, where that can still be set.

**Now tested by** `a_node_that_misses_the_succession_costs_nothing_and_is_erased_when_it_returns`. Its script stops at the refused `restore`, and has been deleted.
