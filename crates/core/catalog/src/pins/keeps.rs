//! Keeps: pins with a fixed end. Each object of a kept chain has its own, so none depends on a link.
//!
//! Their ends are by a clock of their own. It is the catalog's, less whatever that has gained on the masters' wall clocks while
//! anything was kept. So a keep lasts until both kinds of clock have counted its time.

use kvkeep_protocol::{KeyDigest, TenantId, limits::MAX_KEEP};

use super::{Pin, Pins};
use crate::{Catalog, Name, Record};

/// A greater lead that falls away is taken for a wall clock that was set right, and prolongs keeps only by this much.
const LONGEST_TRUE_LEAD_MS: i64 = 60_000;

impl Pins {
    /// What the keeps' clock reads at this second of the catalog's.
    pub fn keep_time(&self, unix_s: u32) -> u32 {
        u64::from(unix_s).saturating_sub(self.keep_lag_ms.div_ceil(1000)) as u32
    }

    /// The tenant's kept objects, each after its end, the soonest first.
    pub fn keeps(&self, tenant: TenantId) -> impl DoubleEndedIterator<Item = (u32, KeyDigest)> {
        self.tenants.get(&tenant).into_iter().flat_map(|it| it.keeps.iter().copied())
    }

    pub fn kept_bytes(&self, tenant: TenantId) -> u64 {
        self.tenants.get(&tenant).map_or(0, |it| it.kept_bytes)
    }

    /// The wall clocks' lead on the catalog's has changed. A fall counts in full as far as it leaves the catalog's ahead.
    pub(crate) fn wall_lead_moved(&mut self, from_ms: i64, to_ms: i64) {
        if self.tenants.values().any(|tenant| !tenant.keeps.is_empty()) {
            let gain_ms = from_ms.min(LONGEST_TRUE_LEAD_MS).saturating_sub(to_ms);
            let gain_ms = gain_ms.max(from_ms.saturating_sub(to_ms).min(LONGEST_TRUE_LEAD_MS));
            self.keep_lag_ms = self.keep_lag_ms.saturating_add(gain_ms.clamp(0, MAX_KEEP.as_millis() as i64) as u64);
        }
    }
}

impl Catalog {
    /// Keeps the object of this record until then at least.
    pub(crate) fn keep(&mut self, name: Name, record: Record, until_s: u32) {
        let old = self.pins.get(name).copied().unwrap_or(Pin::lapsed(&record));
        self.set_pin(name, Some(Pin { kept_until_s: until_s.max(old.kept_until_s), ..old }));
    }

    /// Ends the object's keep if it is over at this second, and says so. A pin that was asked for as well stays.
    pub(crate) fn end_keep(&mut self, name: Name, unix_s: u32) -> bool {
        let is_over = |pin: &&Pin| (1..=self.pins.keep_time(unix_s)).contains(&pin.kept_until_s);
        let Some(&pin) = self.pins.get(name).filter(is_over) else { return false };
        let stays = pin.is_renewed_by_use() || self.pins.followers(name) > 0;
        self.set_pin(name, stays.then_some(Pin { kept_until_s: 0, ..pin }));
        true
    }
}
