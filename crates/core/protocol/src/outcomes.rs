//! What clients got from their calls. It only informs operators, and steers nothing.

use std::{ops::AddAssign, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// How long a client gathers outcomes before it reports them. 6,000 busy clients then send 3,000 reports a second.
pub const REPORT_PERIOD: Duration = Duration::from_secs(2);

/// Bytes are counted as their writers gave them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Outcomes {
    /// Blocks that reached their buffers. In a prefix, only those before its first gap count, here and below.
    pub loaded_blocks: u64,
    /// Found by the lookup, and not loaded.
    pub failed_blocks: u64,
    /// Asked for, and not found.
    pub missed_blocks: u64,
    /// The bytes of the loaded and the failed blocks.
    pub found_bytes: u64,
    /// Loaded within 100 ms of the call, plus 1 ms for each MB that it found.
    pub on_time_bytes: u64,
    /// Loaded from the machine's local cache.
    pub local_bytes: u64,
    /// Loaded from a node, or from a lent disk.
    pub node_bytes: u64,
    /// Saved, or found to be saved or being saved already.
    pub saved_blocks: u64,
    pub declined_blocks: u64,
    /// Not acknowledged.
    pub unsaved_blocks: u64,
}

impl Outcomes {
    /// The blocks loaded, over all that were asked for.
    pub fn hit_rate(&self) -> Option<f64> {
        share(
            self.loaded_blocks,
            self.loaded_blocks.saturating_add(self.failed_blocks).saturating_add(self.missed_blocks),
        )
    }

    /// The bytes that came on time, over all that were found.
    pub fn on_time_share(&self) -> Option<f64> {
        share(self.on_time_bytes, self.found_bytes)
    }
}

fn share(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part.min(whole) as f64 / whole as f64)
}

impl AddAssign for Outcomes {
    /// It saturates, since a client can report any numbers.
    fn add_assign(&mut self, more: Self) {
        let sums = [
            (&mut self.loaded_blocks, more.loaded_blocks),
            (&mut self.failed_blocks, more.failed_blocks),
            (&mut self.missed_blocks, more.missed_blocks),
            (&mut self.found_bytes, more.found_bytes),
            (&mut self.on_time_bytes, more.on_time_bytes),
            (&mut self.local_bytes, more.local_bytes),
            (&mut self.node_bytes, more.node_bytes),
            (&mut self.saved_blocks, more.saved_blocks),
            (&mut self.declined_blocks, more.declined_blocks),
            (&mut self.unsaved_blocks, more.unsaved_blocks),
        ];
        for (total, more) in sums {
            *total = total.saturating_add(more);
        }
    }
}
