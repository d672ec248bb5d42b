//! Probes, by which clients choose among groups. An answer is only a hint, so it waits for no poll and counts toward nothing.

use std::time::Duration;

use kvkeep_catalog::Catalog;
use kvkeep_protocol::{KeyDigest, TenantId, Time, objects::Probed};

use super::Lookups;

const REVIEW_PERIOD: Duration = Duration::from_millis(100);

/// What a group says of itself, beside what it holds.
#[derive(Default)]
pub(crate) struct Standing {
    /// Bytes of first copies. Every master counts them from its log.
    pub recent_writes: u64,
    reviewed: Time,
}

impl Standing {
    pub fn tick(&mut self, now: Time, lookups: &Lookups) {
        if now - self.reviewed >= REVIEW_PERIOD {
            let kept = Probed::part_remembered(now - self.reviewed);
            *self = Self { recent_writes: (self.recent_writes as f64 * kept) as u64, reviewed: now };
            let capacity = lookups.capacity(&lookups.read());
            *lookups.0.standing.write() = Probed { held: 0, capacity, recent_writes: self.recent_writes };
        }
    }
}

impl Lookups {
    /// At most [`MAX_PROBED_KEYS`](kvkeep_protocol::limits::MAX_PROBED_KEYS) keys.
    pub fn probe(&self, tenant: TenantId, keys: &[KeyDigest]) -> Probed {
        let (catalog, published, mut held) = (self.read(), self.published(), 0);
        // Most groups lack all but a prompt's head, so the rest is not even fetched.
        for part in <[_; 2]>::from(keys.split_at(keys.len().min(6))) {
            let before = held;
            catalog.find_stretches(tenant, part, |stretch| {
                let is_there =
                    |&slot: &_| catalog.is_live(slot) && published.source.shows(&catalog, catalog.namespace_of(slot));
                let is_held = stretch.copies.iter().any(is_there);
                held += if is_held { stretch.keys.len() } else { 0 };
                is_held
            });
            if held < before + part.len() {
                break;
            }
        }
        Probed { held: held as u8, ..*self.0.standing.read() }
    }

    fn capacity(&self, catalog: &Catalog) -> u64 {
        let published = self.published();
        let open =
            catalog.namespaces().filter(|(disk, it)| !it.mounted.draining && published.source.shows(catalog, *disk));
        open.map(|(_, it)| it.mounted.disk.geometry.data.length).sum()
    }
}
