# B95: after a handover, a deleted disk was neither served nor drained

**Found by** an independent test of the fixes of the disks (model-run).

**How it showed.** All 20 objects were `UNAVAILABLE`, and `drain` failed.

**Cause.** Every flush of a deleted file fails, so no later fence became durable.

**Fix.** A deleted file has no next start, so its fence need not last. It still confirms no write and witnesses nothing.

**Test.** `a_deleted_disk_is_named_takes_no_puts_and_can_be_drained` now changes the primary before the drain.

**Cost.** None.
