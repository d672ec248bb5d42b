//! Keeps: pins with a fixed end. Each object of a kept chain has its own, so none depends on a link.
//!
//! Their ends are by a clock of their own, which counts only the seconds that a primary has seen pass. So no jump of any
//! clock shortens a keep, and the time without a primary is added to it.

use kvkeep_protocol::{KeyDigest, TenantId};

use super::{Pin, Pins};
use crate::{Catalog, Name, Record};

impl Pins {
    /// What the keeps' clock reads, in seconds.
    pub fn keep_time(&self) -> u32 {
        self.keep_time_s
    }

    pub fn has_keeps(&self) -> bool {
        self.tenants.values().any(|tenant| !tenant.keeps.is_empty())
    }

    /// The tenant's kept objects, each after its end, the soonest first.
    pub fn keeps(&self, tenant: TenantId) -> impl DoubleEndedIterator<Item = (u32, KeyDigest)> {
        self.tenants.get(&tenant).into_iter().flat_map(|it| it.keeps.iter().copied())
    }

    pub fn kept_bytes(&self, tenant: TenantId) -> u64 {
        self.tenants.get(&tenant).map_or(0, |it| it.kept_bytes)
    }

    pub(crate) fn count_second(&mut self) {
        self.keep_time_s = self.keep_time_s.saturating_add(1);
    }
}

impl Catalog {
    /// Keeps the object of this record until then at least.
    pub(crate) fn keep(&mut self, name: Name, record: Record, until_s: u32) {
        let old = self.pins.get(name).copied().unwrap_or(Pin::lapsed(&record));
        self.set_pin(name, Some(Pin { kept_until_s: until_s.max(old.kept_until_s), ..old }));
    }

    /// Ends the object's keep if it is over, and says so. A pin that was asked for as well stays.
    pub(crate) fn end_keep(&mut self, name: Name) -> bool {
        let is_over = |pin: &&Pin| (1..=self.pins.keep_time()).contains(&pin.kept_until_s);
        let Some(&pin) = self.pins.get(name).filter(is_over) else { return false };
        let stays = pin.is_renewed_by_use() || self.pins.followers(name) > 0;
        self.set_pin(name, stays.then_some(Pin { kept_until_s: 0, ..pin }));
        true
    }
}
