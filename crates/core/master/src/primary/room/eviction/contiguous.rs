//! Making room for an object that is far larger than those on the disk.
//!
//! It may take at most 64 ranges. The least valuable small objects lie scattered, so evicting in order of
//! value would empty most of the disk before enough of their holes met. So whole windows of the disk are evicted instead.
//! A window costs all that follows its blocks too, so those that hold the ends of chains go first.
//! If too few windows are clear of pins, the pinned objects stay in the rest, for the disk to move.
//! See journal/bugs/b763-scattered-pins-shut-out-large-puts.md.

use std::time::Duration;

use kvkeep_catalog::{NamespaceNumber, Record, Slot};
use kvkeep_protocol::{
    Extent, Time,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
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

/// The most by which the windows that a disk clears of pins are larger than their put, as each is rounded up to whole blocks.
const ROUNDING_BYTES: u64 = MAX_EXTENTS as u64 * BLOCK_BYTES;

/// A window that could be evicted.
struct Candidate {
    victims: Vec<Slot>,
    /// Its bytes, less those that its pinned objects need elsewhere.
    room: u64,
    has_pins: bool,
    /// Whether it has a block that was just loaded or saved.
    is_held: bool,
    loss_per_byte: f64,
}

impl Evictions {
    /// Whether a put may begin to call [`Self::evict_windows`], for one disk after another.
    pub fn may_scan(&self, now: Time) -> bool {
        now >= self.next_scan
    }

    /// Evicts about `bytes` from the disk, in ranges that one object can take. Says whether pins must be moved first.
    /// Evicts nothing, and gives `None`, if too few windows are clear of puts under way and of what it `spares`.
    /// What `stays` is treated as a pin.
    pub fn evict_windows(
        &mut self,
        cx: &mut Context,
        home: NamespaceNumber,
        free: &FreeMap,
        bytes: u64,
        spares: impl Fn(&Record) -> bool,
        stays: impl Fn(&Record) -> bool,
    ) -> Option<bool> {
        let logged = cx.catalog.namespace(home);
        cx.ranking.catch_up(cx.now);
        let ranker = cx.ranking.at_hand(cx.now);
        self.next_scan = self.next_scan.max(cx.now) + REST_PER_RECORD * logged.usage.records as u32;
        let grid = Grid::of(logged, bytes);
        // Every so many of the disk's windows are candidates.
        let step = (grid.count / (grid.needed * CHOICES)).max(1);
        let first = cx.out.rng.random_range(0..step);
        let windows = grid.survey(cx.catalog, home, free, (first..grid.count).step_by(step as usize));
        let mut walked = FxHashMap::default();
        let record = |slot: &Slot| cx.catalog.record(*slot);
        let mut loss = |slot: &Slot| {
            let hits = ranker.policy.expected_hits(*slot)?;
            Some(hits * (record(slot).footprint() + ranker.policy.bytes_behind(*slot, &mut walked)) as f64)
        };
        let candidate = |(range, mut victims): (Extent, Vec<Slot>)| {
            // They may be leaving for another copy of the same put.
            victims.retain(|&slot| !self.is_victim(slot));
            let pins = victims.extract_if(.., |slot| stays(record(slot)));
            let pinned: u64 = pins.map(|slot| record(&slot).footprint()).sum();
            let room = range.length.checked_sub(pinned).filter(|&room| room > 0)?;
            let loss_per_byte = victims.iter().map(&mut loss).sum::<Option<f64>>()? / room as f64;
            let is_held = victims.iter().any(|&slot| ranker.policy.is_held(slot));
            Some(Candidate { victims, room, has_pins: pinned > 0, is_held, loss_per_byte })
        };
        let allowed = windows.into_iter().filter(|(_, records)| !records.iter().map(record).any(&spares));
        let mut candidates = Vec::from_iter(allowed.filter_map(candidate));
        candidates.sort_by(|a, b| {
            (a.has_pins, a.is_held).cmp(&(b.has_pins, b.is_held)).then(a.loss_per_byte.total_cmp(&b.loss_per_byte))
        });
        let mut room = 0;
        let last = candidates.iter().position(|window| {
            room += window.room;
            room >= bytes + if window.has_pins { ROUNDING_BYTES } else { 0 }
        })?;
        candidates[..=last].iter().flat_map(|it| &it.victims).for_each(|&slot| self.evict(cx, slot));
        Some(candidates[last].has_pins)
    }
}
