# B10, on masters: saves were confirmed that were not durable

**Found by** the project's own notes, and shown by independent tests (model-run) of stress and of other stores' reported faults. A review by reading found the missing sync.

**How it showed.** One failed sync under a sole master, and a restart, left a hole in the log at the next reboot, which cost the whole cache. A master whose folder was deleted
went on confirming puts.

**Cause.** A failed sync leaves its pages clean in the page cache, so the next start read back entries that the drive never got. Nothing looked at the log's link count.
A folder that something else had made never had its own name synced.

**Fix.** A start drops the last segment's cached pages before it reads them. A sync of a deleted file fails. A folder with no log yet is synced with its file system.

**Tests.** `a_start_builds_on_no_entry_that_only_the_cache_holds` and `a_master_whose_folder_is_deleted_confirms_nothing_more`.

**Cost.** One `fstat` for each sync of the log, and up to 64 MiB read from the drive at a start.

**Guessed wrongly.** The lost pages were expected to read as zeros. ext4 fails the read until the next mount, so the first version refused to start. Taking an unreadable tail for a torn one caused [B74](b74-unreadable-tail.md).
