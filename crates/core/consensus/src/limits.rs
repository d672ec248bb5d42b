//! What every other module counts in.

use std::time::Duration;

/// A position in the log. The first is 1.
pub type LogIndex = u64;

/// The largest proposal. With a message's worth of others before it, it still fits in a frame.
pub const MAX_ENTRY_BYTES: usize = 8 << 20;

/// The most masters in a cluster, learners included.
pub const MAX_MASTERS: usize = 9;

pub(crate) const LOG_MEMORY_BYTES: u64 = 64 << 20;

/// After a snapshot could not be written, or the log could not be read back.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);
