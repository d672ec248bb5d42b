# B184: a sole node that came with a new disk at each reboot piled up roll calls

**Found by** reading (model-run), and then shown in a story. It was not run on real processes.

**How it showed.** Each reboot left a stalled roll call, a problem in `status`, and a dormant disk that the retention never forgot.

**Cause.** Since [B86](b86-retention-forgets-a-witness.md) the retention spared every disk that a call names, even if the call hid nothing but what was past the retention itself.

**Fix.** A call notes which disks had records. Its witnesses are spared only while one of those has records and is within its own retention.
Test: `a_sole_node_that_reboots_with_a_new_disk_leaves_no_roll_call_past_the_retention`.

**Cost.** None. Until then `status` lists each call, and `forget` ends it.
