# B331: a purge left its tenant's bytes on a restored disk with an unreadable index block

**Found by** reading (model-run), and then shown on real processes, on a loop device with a bad sector.

**How it showed.** A disk was restored from a copy that held one tenant's objects. Another tenant's had since taken their ranges, and a block of the index could not be read. A purge of the first tenant was
reported complete, and all its bytes stayed. When the block could be read again, locations held from before the purge gave hits for a moment.

**Cause.** Records that a partial report lacks count as unreadable, and since [B91](b91-outage-at-start.md) an erasure spares their ranges. In an older file those hold anything. The node also served a recovered block's copies
before it had reported them.

**Fix.** An erasure that spared ranges for an unread index counts only in part. The purge returns and names the disk, which erases again once the index can be read or no record needs it. A recovered copy that is purged is dropped.

**Tests.** `a_purge_that_spared_unlisted_copies_of_its_tenant_serves_none_and_is_done_again` and `a_purge_that_spared_ranges_returns_and_is_unfinished_until_they_are_erased_too`.
`entries_that_a_start_cannot_read_are_left_alone_and_return` now expects the new message.

**Cost.** Any disk with such a block stays `purge_unfinished` meanwhile, restored or not, and then zeroes its free space a second time. Wire 5 has a new message, `ErasedInPart`.
