# B1015: a read error that passed cost a restored disk its objects

**Found by** an independent test of earlier leads (model-run).

**How it showed.** One block of a backup's index failed for its node's first 5 s. The node wrote over it, and 32 of 300 objects were gone. With the error in the bodies, 52 were released.

**Cause.** An original's unread entries are protected by its records, and a restored disk has none. And the check before an adoption took a read error for a bad checksum.

**Fix.** A copy that can't be read is adopted, and the usual trials hide it until it can. If part of the index is unread, the former id's unlisted records are adopted as
unreadable, which keeps their ranges. No unread block is cleared while a disk that has records is away.

**Tests.** `what_an_unread_index_of_a_backup_lists_is_neither_cleared_nor_written_over` and `a_copy_that_cannot_be_read_is_offered_for_adoption_and_hidden_until_it_can`.

**Cost.** A bad sector in any disk's index is mended only once the absent disks are back or forgotten. A torn copy under a read error is adopted, and dropped at its first read.

**A wrong guess.** At first only a file with a new id kept its block. The story showed that a snapshot from before a drain keeps its id.

**Left.** If an unread entry's object has since moved to another disk, no record says where its old copy lies, so a put may take that range before the block is read.
Taking no puts meanwhile would make one bad sector stop a disk's writes for good.
