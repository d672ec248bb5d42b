# B95: after a handover, a deleted disk is neither served nor drained

Open. Found by an independent test of the fixes of the disks (model-run). The cause is from reading, and no fix has been tried.
Scripts are in [tests/known_bugs](../../tests/known_bugs/open.txt).

- **Breaks** docs/disks.md, The file: "What can still be read is served until the node stops, so `kvkeep drain` it first."
  All 20 objects are `UNAVAILABLE`, and `drain` exits 1 with "will drain when its drive takes writes again", which never comes. c63b927 saves all 20.
- **Cause.** `Volume::flush` fails every flush of a deleted file, so no later fence becomes durable.
- **Proposal.** A deleted file has no next start, so its fence need not last. It must still confirm no write and witness nothing.
- **Script:** `deleted_disk_lost_at_failover.py`.
