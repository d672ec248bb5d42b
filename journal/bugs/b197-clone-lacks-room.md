# B197: a clone was not handed an object that had no room on it

**Found by** reading B93's fix. An independent test of the operator's tools (model-run) showed that a drain brings it too, with small objects on a nearly empty disk.

**How it showed.** A clone from before some moves took over. When the original returned, the objects that had taken the moved ones' places still missed.

**Cause.** Their records had given up their room to the reinstated copies (B175), and so had no footprint to fetch by. One that fitted in none of the clone's holes was passed over too.

**Fix.** The original describes each copy before it is fetched, which gives the footprint. One that fits in no holes takes its own record's range, or else has holes joined as a repair does.

**Tests.** `a_clone_joins_holes_for_a_large_object_that_the_original_hands_it`, `a_clone_fetches_an_object_whose_record_has_no_room_unless_that_passes_its_quota`,
`a_full_clone_fetches_objects_into_their_own_ranges`, `a_file_that_describes_its_copies_falsely_is_dismissed_and_changes_nothing`.

**Cost.** The original lingers a heartbeat longer, and one more for each object that needs its own range. Nothing is evicted for a fetch, so an object that the clone's disk or its tenant's quota has no room for
stays only in the original. It left [B354](b354-two-copies-not-handed-over.md).
