//! What clients got from their calls. It only informs operators, and steers nothing.

use std::{ops::AddAssign, time::Duration};

use serde::{Deserialize, Serialize};

use crate::wire::Wire;

/// How long a client gathers outcomes before it reports them. 6,000 busy clients then send 3,000 reports a second.
pub const REPORT_PERIOD: Duration = Duration::from_secs(2);

/// Bytes are counted as their writers gave them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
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
    /// Loaded from another worker's local cache.
    pub peer_bytes: u64,
    /// Loaded from a node, or from a lent disk.
    pub node_bytes: u64,
    /// A client of 0.5.0 counts its existing blocks here too.
    pub saved_blocks: u64,
    pub declined_blocks: u64,
    /// Not acknowledged.
    pub unsaved_blocks: u64,
    /// The missed blocks of which no master said in time whether they are stored.
    pub unanswered_blocks: u64,
    /// Read from nodes in another rack than the client's, whether or not a load went on to use them.
    #[wire(added)]
    #[serde(default)]
    pub far_bytes: u64,
    /// Offered, and found to be saved or being saved already.
    #[wire(added)]
    #[serde(default)]
    pub existing_blocks: u64,
}

impl Outcomes {
    fn asked_blocks(&self) -> u64 {
        self.loaded_blocks.saturating_add(self.failed_blocks).saturating_add(self.missed_blocks)
    }

    /// The blocks loaded, over all that were asked for.
    pub fn hit_rate(&self) -> Option<f64> {
        share(self.loaded_blocks, self.asked_blocks())
    }

    /// Found, and loaded late or never.
    pub fn late_bytes(&self) -> u64 {
        self.found_bytes.saturating_sub(self.on_time_bytes)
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
            (&mut self.peer_bytes, more.peer_bytes),
            (&mut self.node_bytes, more.node_bytes),
            (&mut self.far_bytes, more.far_bytes),
            (&mut self.saved_blocks, more.saved_blocks),
            (&mut self.declined_blocks, more.declined_blocks),
            (&mut self.unsaved_blocks, more.unsaved_blocks),
            (&mut self.unanswered_blocks, more.unanswered_blocks),
            (&mut self.existing_blocks, more.existing_blocks),
        ];
        sums.into_iter().for_each(add);
    }
}

fn add((total, more): (&mut u64, u64)) {
    *total = total.saturating_add(more);
}

/// Why blocks missed, as the masters estimate it from a sample of the keys. All but `unread_ms` are numbers of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Misses {
    /// Or gone for so long that it is forgotten.
    pub never_saved: u64,
    pub evicted: u64,
    /// Offered, and then declined or given up.
    pub declined: u64,
    /// Stored on a silent or dormant disk, or behind a block that is.
    pub hidden: u64,
    /// Or purged.
    pub removed: u64,
    /// Those of the evicted that twice the disks would have kept.
    pub avoidable: u64,
    /// Blocks evicted, whether or not they were asked for again.
    pub evictions: u64,
    /// How long they had gone unread, in all.
    pub unread_ms: u64,
    /// Past its time to live, even if it was evicted before that.
    #[wire(added)]
    #[serde(default)]
    pub expired: u64,
    /// Its last copy was damaged, or on a disk that was forgotten.
    #[wire(added)]
    #[serde(default)]
    pub lost: u64,
}

impl Misses {
    pub fn by_cause(&self) -> [(&'static str, u64); 7] {
        [
            ("never_saved", self.never_saved),
            ("evicted", self.evicted),
            ("declined", self.declined),
            ("hidden", self.hidden),
            ("removed", self.removed),
            ("expired", self.expired),
            ("lost", self.lost),
        ]
    }

    /// The share of all misses that this many are.
    pub fn share(&self, blocks: u64) -> Option<f64> {
        share(blocks, self.by_cause().iter().map(|(_, blocks)| blocks).sum())
    }

    /// How long an evicted block had gone unread, on average.
    pub fn age_at_eviction(&self) -> Option<Duration> {
        self.unread_ms.checked_div(self.evictions).map(Duration::from_millis)
    }
}

impl AddAssign for Misses {
    fn add_assign(&mut self, more: Self) {
        let sums = [
            (&mut self.never_saved, more.never_saved),
            (&mut self.evicted, more.evicted),
            (&mut self.declined, more.declined),
            (&mut self.hidden, more.hidden),
            (&mut self.removed, more.removed),
            (&mut self.avoidable, more.avoidable),
            (&mut self.evictions, more.evictions),
            (&mut self.unread_ms, more.unread_ms),
            (&mut self.expired, more.expired),
            (&mut self.lost, more.lost),
        ];
        sums.into_iter().for_each(add);
    }
}

/// What clients reported and what the masters sampled, over the same time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire, Serialize, Deserialize)]
pub struct Period {
    pub outcomes: Outcomes,
    pub misses: Misses,
}

impl Period {
    fn absent_blocks(&self) -> u64 {
        self.outcomes.missed_blocks.saturating_sub(self.outcomes.unanswered_blocks)
    }

    /// Of the blocks that were asked for and not loaded, the share of each of [`Misses::by_cause`], then of the failed and the unanswered.
    pub fn shares_by_cause(&self) -> impl Iterator<Item = Option<f64>> {
        let Outcomes { missed_blocks, failed_blocks, unanswered_blocks, .. } = self.outcomes;
        let of_lost = |blocks| share(blocks, missed_blocks.saturating_add(failed_blocks));
        let sampled = |(_, blocks)| match self.absent_blocks() {
            0 => of_lost(0),
            absent => Some(of_lost(absent)? * self.misses.share(blocks)?),
        };
        self.misses.by_cause().map(sampled).into_iter().chain([failed_blocks, unanswered_blocks].map(of_lost))
    }

    pub fn hit_rate_at_twice_the_disks(&self) -> Option<f64> {
        let avoided = self.absent_blocks() as f64 * self.misses.share(self.misses.avoidable).unwrap_or(0.0);
        Some(self.outcomes.hit_rate()? + avoided / self.outcomes.asked_blocks() as f64)
    }
}
