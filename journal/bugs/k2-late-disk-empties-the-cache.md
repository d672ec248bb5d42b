# K2: a disk that returned after `recover` cost the whole cache (open)

**Found by** reading, and shown by an independent test of the documented limits (model-run).

**How it showed.** `recover` kept the cache with one node down. That node returned with the mark of three lost puts, and the second `recover` dropped all 60 objects.

**Cause.** Any lost mark raised the alarm, though most witnesses had shown by then that the lost history confirmed no removal or replacement.

**Tried and undone.** The log noted each recovery with a digest of its witnesses. Once its roll call had ended, a lost mark with that digest was forgiven on a disk that lacked the recovery's number.
The script passed, and so did the simulator. But an independent test (model-run) put two of three witnesses' drives back together with the masters (B1788).
The third disk then raised no alarm, and 20 removed values hit for good, where they had hit only until it mounted. No process can tell that case from this one, and a wrong answer is worse than a loss.
`a_disk_that_a_recovery_went_on_without_raises_the_alarm` guards that.

**A fix that is left to try.** Dropping only the objects from before the recovery is right in both cases. It needs records that say so, since a repair gives an old object a new generation.

**The notes** stayed, for B1013. Each is an empty epoch with a fixed nonce (`history_notes.rs`). A new command would have needed a level, and a restore can lower that.
