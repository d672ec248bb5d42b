//! Making room for an object that is far larger than those on the disk.
//!
//! It may take at most [`MAX_EXTENTS`] ranges. The least valuable small objects lie scattered, so evicting in order of
//! value would empty most of the disk before enough of their holes met. So whole windows of the disk are evicted instead.

use std::{collections::BTreeMap, time::Duration};

use kvkeep_catalog::{NamespaceNumber, Record, Slot};
use kvkeep_protocol::{
    Extent,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
use kvkeep_space::FreeMap;
use rand::Rng;

use super::{Effort, Evictions};
use crate::{context::Context, ranking::Scope};

/// The windows compared, for each that is needed.
const CHOICES: u64 = 16;
/// A window takes every record that it touches. With this many to a window, those at its ends add little.
const RECORDS_PER_WINDOW: u64 = 4;
/// A scan reads each of the disk's records in some 10 ns. Scans get a tenth of the master's time at most.
const REST_PER_RECORD: Duration = Duration::from_nanos(100);

pub(in crate::primary) enum Cleared {
    Yes,
    NotYet,
    /// Too few windows are clear of pins, of puts under way and of what is to be spared.
    No,
    TooMuchPinned,
}

#[derive(Default)]
struct Window {
    records: Vec<Slot>,
    stored_bytes: u64,
}

impl Evictions {
    /// Evicts about `bytes` from the disk, in ranges that one object can take, or else nothing.
    pub fn evict_windows(
        &mut self,
        cx: &mut Context,
        home: NamespaceNumber,
        free: &FreeMap,
        bytes: u64,
        spares: impl Fn(&Record) -> bool,
    ) -> Cleared {
        if cx.now < self.next_scan {
            return Cleared::NotYet;
        }
        let (logged, scope) = (cx.catalog.namespace(home), Scope::Namespace(home));
        let pins = self.pin_limit(cx.catalog, scope, Effort::Usual);
        let ranker = cx.ranking.at_hand(cx.now);
        self.next_scan = cx.now + REST_PER_RECORD * logged.usage.records as u32;
        let data = logged.mounted.disk.geometry.data;
        if bytes + ranker.limit_pins(cx.now, scope, pins) > data.length {
            return Cleared::TooMuchPinned;
        }
        let least_width = RECORDS_PER_WINDOW * logged.usage.bytes.checked_div(logged.usage.records).unwrap_or(0);
        let width =
            bytes.div_ceil((bytes / least_width.max(1)).clamp(1, MAX_EXTENTS as u64)).next_multiple_of(BLOCK_BYTES);
        let (needed, count) = (bytes.div_ceil(width), data.length / width);
        // Every so many of the disk's windows are candidates.
        let step = (count / (needed * CHOICES)).max(1);
        let first = cx.out.rng.random_range(0..step);
        let mut windows: BTreeMap<_, _> =
            (first..count).step_by(step as usize).map(|n| (n, Window::default())).collect();
        let range = |n: u64| Extent { offset: data.offset + n * width, length: width };
        for (slot, extent) in cx.catalog.freeze(home).extents() {
            let touched = (extent.offset - data.offset) / width..=(extent.end() - 1 - data.offset) / width;
            for n in touched.filter(|n| n % step == first) {
                if let Some(window) = windows.get_mut(&n) {
                    window.records.push(slot);
                    window.stored_bytes += extent.end().min(range(n).end()) - extent.offset.max(range(n).offset);
                }
            }
        }
        let loss = |&slot: &Slot| {
            let hits = ranker.policy.expected_hits(slot).filter(|_| !spares(cx.catalog.record(slot)))?;
            Some(hits * cx.catalog.record(slot).footprint() as f64)
        };
        let mut candidates: Vec<_> = (windows.into_iter())
            .filter(|(n, window)| window.stored_bytes + free.free_bytes_within(range(*n)) == width)
            .filter_map(|(_, window)| Some((window.records.iter().map(loss).sum::<Option<f64>>()?, window.records)))
            .collect();
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some(chosen) = candidates.get(..needed as usize) else { return Cleared::No };
        chosen.iter().flat_map(|(_, records)| records).for_each(|&slot| self.evict(cx, slot));
        Cleared::Yes
    }
}
