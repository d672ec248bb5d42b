//! The evicted blocks that a cache of twice the size would still hold.
//!
//! The policy lets a promising block go unread for longer than a hopeless one. A larger cache is taken to stretch all those
//! times by one factor, as far as its room allows. For LRU, that is exact. journal/explaining-misses.md has the checks.

use rustc_hash::FxHashMap;

use super::sample::Fingerprint;

/// The list is trimmed once it is longer than its room by this fraction of it.
const OVERFLOW: usize = 16;

/// Times are counts of the cluster's saves, so that a quiet night ages nothing.
#[derive(Clone, Copy)]
pub(super) struct Stay {
    pub last_used: u64,
    pub evicted: u64,
}

impl Stay {
    /// How many times longer the block has gone unread than the real cache allowed it to.
    fn stretch(self, now: u64) -> f64 {
        (now - self.last_used + 1) as f64 / (self.evicted - self.last_used + 1) as f64
    }
}

#[derive(Default)]
pub(super) struct Doubled {
    /// A block that is saved again stays here until the next trim, since a standby may report its miss after that save.
    spared: FxHashMap<Fingerprint, Stay>,
}

impl Doubled {
    pub fn holds(&self, key: Fingerprint) -> bool {
        self.spared.contains_key(&key)
    }

    /// `room` is how many sampled blocks the real cache holds.
    pub fn evicted(&mut self, key: Fingerprint, stay: Stay, room: usize, is_stored: impl Fn(&Fingerprint) -> bool) {
        self.spared.insert(key, stay);
        if self.spared.len() <= room + room / OVERFLOW {
            return;
        }
        self.spared.retain(|key, _| !is_stored(key));
        if self.spared.len() > room {
            let mut blocks: Vec<_> = self.spared.drain().collect();
            let now = stay.evicted;
            blocks.select_nth_unstable_by(room, |(_, a), (_, b)| a.stretch(now).total_cmp(&b.stretch(now)));
            self.spared.extend(blocks.into_iter().take(room));
        }
    }

    pub fn forget(&mut self, key: Fingerprint) {
        self.spared.remove(&key);
    }
}
