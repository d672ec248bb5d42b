//! How many copies an object's reads call for.

use std::{collections::BTreeMap, mem, time::Duration};

use kvkeep_catalog::Name;
use kvkeep_protocol::{Address, KeyDigest, NamespaceId, TenantId, Time, limits::MAX_COPIES};

use crate::context::Context;

const WINDOW: Duration = Duration::from_secs(1);
/// Windows below a quarter of the threshold before a hot object gives a copy back.
const COOLING_WINDOWS: u8 = 10;
/// More than this many, for each copy, make an object hot.
const LATE_READS_PER_S: u64 = 4;
const BUSY_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Hot {
    /// Zero until it has been over the threshold for two windows running.
    copies: usize,
    was_over: bool,
    cool_windows: u8,
}

pub(super) struct Heat {
    hot: BTreeMap<Name, Hot>,
    window_start: Time,
    /// The nodes whose reads have been late, and when the last was.
    late: BTreeMap<Address, Time>,
}

impl Heat {
    pub fn new(now: Time) -> Self {
        Self { hot: BTreeMap::new(), window_start: now, late: BTreeMap::new() }
    }

    /// Zero unless the object is hot.
    pub fn copies_wanted(&self, name: Name) -> usize {
        self.hot.get(&name).map_or(0, |hot| hot.copies)
    }

    /// A saturated node holds down the very demand that would make its objects look hot, so late reads count for more.
    pub fn were_late(&mut self, cx: &mut Context, tenant: TenantId, reads: &[(KeyDigest, NamespaceId)]) {
        let catalog = cx.catalog;
        for &(key, disk) in reads {
            let name = Name { tenant, key };
            let mut homes = catalog.copies(name).map(|slot| &catalog.namespace(catalog.namespace_of(slot)).mounted);
            if let Some(home) = homes.find(|home| home.id == disk) {
                self.late.insert(home.disk.address.clone(), cx.now);
                cx.ranking.add_demand(name, cx.config.hot_bytes_per_s / LATE_READS_PER_S);
            }
        }
    }

    /// A copy to a node that is late itself would only add to the load.
    pub fn is_busy(&self, node: &Address) -> bool {
        self.late.contains_key(node)
    }

    /// Gives the objects that should gain or lose a copy.
    pub fn review(&mut self, cx: &mut Context) -> Vec<Name> {
        let mut changed = Vec::new();
        if cx.now - self.window_start < WINDOW {
            return changed;
        }
        let window = cx.now - mem::replace(&mut self.window_start, cx.now);
        self.late.retain(|_, &mut last| cx.now - last < BUSY_FOR);
        let threshold = (cx.config.hot_bytes_per_s as f64 * window.as_secs_f64()) as u64;
        let demand = cx.ranking.take_demand(self.hot.keys().copied());
        for (&name, _) in demand.iter().filter(|&(_, &bytes)| bytes > threshold) {
            self.hot.entry(name).or_default();
        }
        self.hot.retain(|&name, hot| {
            let stored = cx.catalog.copies(name).count();
            let Some(per_copy) = demand.get(&name).unwrap_or(&0).checked_div(stored as u64) else { return false };
            let before = hot.copies;
            hot.cool_windows = if per_copy < threshold / 4 { hot.cool_windows + 1 } else { 0 };
            if mem::replace(&mut hot.was_over, per_copy > threshold) && hot.was_over {
                hot.copies = (stored + 1).min(MAX_COPIES);
            } else if hot.cool_windows >= COOLING_WINDOWS {
                (hot.copies, hot.cool_windows) = (hot.copies.min(stored).saturating_sub(1), COOLING_WINDOWS - 1);
            }
            if hot.copies != before || hot.copies > stored {
                changed.push(name);
            }
            hot.copies > 1 || hot.was_over
        });
        changed
    }
}
