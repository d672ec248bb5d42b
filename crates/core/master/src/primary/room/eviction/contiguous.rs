//! Making room for an object that is far larger than those on the disk.
//!
//! It may take at most 64 ranges. The least valuable small objects lie scattered, so evicting in order of
//! value would empty most of the disk before enough of their holes met. So whole windows of the disk are evicted instead.
//! A window costs all that follows its blocks too, so those that hold the ends of chains go first.

use std::time::Duration;

use kvkeep_catalog::{NamespaceNumber, Record, Slot};
use kvkeep_protocol::Time;
use kvkeep_space::FreeMap;
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{
    Evictions,
    windows::{CHOICES, Grid},
};
use crate::context::Context;

/// A scan reads each of the disk's records in some 10 ns. Scans get a tenth of the master's time at most.
pub(in crate::primary) const REST_PER_RECORD: Duration = Duration::from_nanos(100);

impl Evictions {
    /// Whether a put may begin to call [`Self::evict_windows`], for one disk after another.
    pub fn may_scan(&self, now: Time) -> bool {
        now >= self.next_scan
    }

    /// Evicts about `bytes` from the disk, in ranges that one object can take. An object's other copies stay, since they are
    /// in nobody's way. Evicts nothing, and says so, if too few windows are clear of pins, of puts under way and of what it `spares`.
    pub fn evict_windows(
        &mut self,
        cx: &mut Context,
        home: NamespaceNumber,
        free: &FreeMap,
        bytes: u64,
        spares: impl Fn(&Record) -> bool,
    ) -> bool {
        let logged = cx.catalog.namespace(home);
        let ranker = cx.ranking.at_hand(cx.now);
        self.next_scan = self.next_scan.max(cx.now) + REST_PER_RECORD * logged.usage.records as u32;
        let grid = Grid::of(logged, bytes);
        // Every so many of the disk's windows are candidates.
        let step = (grid.count / (grid.needed * CHOICES)).max(1);
        let first = cx.out.rng.random_range(0..step);
        let windows = grid.survey(cx.catalog, home, free, (first..grid.count).step_by(step as usize));
        let mut walked = FxHashMap::default();
        let mut loss = |&slot: &Slot| {
            let hits = ranker.policy.expected_hits(slot).filter(|_| !spares(cx.catalog.record(slot)))?;
            Some(hits * (cx.catalog.record(slot).footprint() + ranker.policy.bytes_behind(slot, &mut walked)) as f64)
        };
        let mut candidates: Vec<_> = (windows.into_iter())
            .filter_map(|(_, records)| Some((records.iter().map(&mut loss).sum::<Option<f64>>()?, records)))
            .collect();
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some(chosen) = candidates.get(..grid.needed as usize) else { return false };
        chosen.iter().flat_map(|(_, records)| records).for_each(|&slot| self.add_victim(cx.catalog, slot));
        true
    }
}
