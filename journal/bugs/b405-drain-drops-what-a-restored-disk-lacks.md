# B405: a drain dropped what a restored disk lacked

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** An older copy had taken a disk over, and was drained. 245 to 292 of 300 objects were lost for good, though the original was handing them over or returned 2 s later. `drain` said that the disk was empty.

**Cause.** A lacking record was dropped at once if it held up a drain, even its object's last. And a draining disk fetched nothing from an original.

**Fix.** Such a record goes as any draining copy does, once the object has its copies elsewhere. A draining disk fetches what it lacks, and passes it on. If nothing else is left and no original lingers, `status` says `objects_lacking` and `drain` fails.

**Guessed wrongly.** That it could go at once if another disk that was not dormant had a copy. An independent test (model-run) lost 100 of 100 objects when that disk's node had just died.
The first messages also took every lacking record for the sign of a restore.

**Tests.** `a_drain_keeps_a_lacking_copy_whose_twin_has_just_died`, `a_draining_clone_passes_on_what_its_original_hands_it`, `a_drain_does_not_wait_for_a_lacking_copy_that_another_disk_serves`, and
`a_drain_waits_for_an_unreadable_copy_and_for_the_only_one_that_its_disk_lacks`, which replaces a test that expected the drop.

**Cost.** The drain of a disk whose original is really gone, or whose index was damaged, now ends with an error, once all that it holds has moved. The next step is `forget`, as before. A draining disk's `objects` counts what it lacks.
