//! Probes, by which clients choose among groups. An answer is only a hint, so it waits for no poll and counts toward nothing.

use std::time::Duration;

use kvkeep_catalog::{Catalog, Slot};
use kvkeep_protocol::{KeyDigest, TenantId, Time, objects::Probed};

use super::Lookups;

const REVIEW_PERIOD: Duration = Duration::from_millis(100);

/// What a group says of itself, beside what it holds.
#[derive(Default)]
pub(crate) struct Standing {
    /// Bytes of first copies on nodes. Every master counts them from its log.
    recent_writes: u64,
    reviewed: Time,
}

impl Standing {
    pub fn saved(&mut self, catalog: &Catalog, slot: Slot) {
        let is_lent = catalog.namespace(catalog.namespace_of(slot)).mounted.owner.is_some();
        self.recent_writes += if is_lent { 0 } else { catalog.record(slot).footprint() };
    }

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
        let shown = catalog.namespaces().filter(|&(disk, _)| published.source.shows(catalog, disk));
        let open =
            shown.map(|(_, it)| &it.mounted).filter(|it| it.owner.is_none() && !it.draining && !it.is_witness_only());
        open.map(|it| it.disk.geometry.data.length).sum()
    }
}
