//! Sizes and periods that both ends of a connection must agree on.

use std::time::Duration;

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_TENANT_BYTES: usize = 64;
/// Of a peer's [`VERSION`](crate::VERSION).
pub const MAX_VERSION_BYTES: usize = 64;
pub const MAX_OBJECT_BYTES: u64 = 1 << 30;
/// Keys in one request. Clients split longer calls.
pub const MAX_BATCH: usize = 1024;
/// Keys in one lookup of a prefix. Its lookups go one after another, since each stops at a gap, and most prompts should need only
/// one. The answer is at most 4,096 keys x 8 copies x 400 bytes = 13 MB.
pub const MAX_PREFIX_BATCH: usize = 4 * MAX_BATCH;
/// Every group hears every probe, so one is a kilobyte at most.
pub const MAX_PROBED_KEYS: usize = 64;
/// A client sends no more new puts while the primary owes answers for more keys than this, and likewise for commits and
/// removals. A master reads that far ahead, so the lookups behind them never wait.
pub const REQUEST_WINDOW: usize = 2 * MAX_BATCH;
/// A client sends a master no more lookups while it owes answers for this much, by their weights. At 100 bytes a key that
/// is well under what a link may queue, so a call of any size is paced by the master.
pub const LOOKUP_WINDOW: usize = 16 * MAX_BATCH;
/// A master drops a lookup that it has not answered in this time.
pub const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(1);
/// Blocks before those of a save that it can pin along with its own: 256 KiB of keys.
pub const MAX_LEADING: usize = 16 * MAX_BATCH;
/// A client tries for this long to tell a primary of a use that renews a time to live. That outlasts a failover.
pub const MAX_RENEWAL_DELAY: Duration = Duration::from_secs(5);
/// The longest that a save may ask to be kept. A drain or a lowered quota may have to wait as long.
pub const MAX_KEEP: Duration = Duration::from_secs(7 * 24 * 3600);
/// A chain that takes several requests asks for its head to be kept longer, by the time that its call has left or by this much.
pub const MAX_KEEP_LEAD: Duration = Duration::from_secs(60);
pub const MAX_COPIES: usize = 8;
/// Extents of one copy.
pub const MAX_EXTENTS: usize = 64;
/// A full batch of grants is at most 1,024 keys x 8 copies x (64 extents x 16 bytes + 400) = 11.7 MB.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// Copies in one page of a report.
pub const REPORT_PAGE: usize = 32_768;

/// Extents begin and end on multiples of this, as direct I/O needs.
pub const BLOCK_BYTES: u64 = 4096;
/// A larger disk could not be filled with runs of 2 MiB, since the eviction policy numbers one disk's records in 25 bits.
pub const MAX_DISK_BYTES: u64 = 64 << 40;
/// The unit of checksums and transfer: small enough to be hashed and copied inside a core's cache.
pub const CHUNK_BYTES: usize = 256 << 10;
/// An object this large is worth waking another thread for, and a lane of its own.
pub const BULK_BYTES: u64 = 32 << 10;

/// How often a client and a node look over the transfers between them.
pub const TRANSFER_TICK: Duration = Duration::from_millis(50);
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// A namespace unheard for this long leaves placement and lookups.
pub const SILENT_AFTER: Duration = Duration::from_millis(900);
/// A namespace unheard for this long becomes dormant.
pub const LEASE: Duration = Duration::from_secs(10);
/// A namespace dormant for this long is forgotten.
pub const RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// The longest that a reservation holds its key and range.
pub const MAX_RESERVATION: Duration = Duration::from_secs(60);

pub const fn max_lookup_keys(is_prefix: bool) -> usize {
    if is_prefix { MAX_PREFIX_BATCH } else { MAX_BATCH }
}
