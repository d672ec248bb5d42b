//! A disk cut into equal windows, so wide that an object fits in as many as it may have extents.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    iter,
    ops::RangeInclusive,
};

use kvkeep_catalog::{Catalog, Namespace, NamespaceNumber, Slot};
use kvkeep_protocol::{
    Extent,
    limits::{BLOCK_BYTES, MAX_EXTENTS},
};
use kvkeep_space::FreeMap;

/// The windows compared, for each that is needed.
pub(super) const CHOICES: u64 = 16;
/// A window takes every record that it touches. With this many to a window, those at its ends add little.
const RECORDS_PER_WINDOW: u64 = 4;
/// Spares most records a search. A large disk of small objects has hundreds of millions of windows, so they share its places.
const FILTER_BYTES: usize = 1 << 20;

pub(in crate::primary) enum TooFew {
    CanBeCleared,
    /// Puts under way have a part of the others.
    AreSettled,
}

pub(in crate::primary) struct Grid {
    start: u64,
    width: u64,
    /// For the object.
    pub needed: u64,
    pub count: u64,
}

impl Grid {
    pub fn of(disk: &Namespace, bytes: u64) -> Self {
        let data = disk.mounted.disk.geometry.data;
        let least_width = RECORDS_PER_WINDOW * disk.usage.bytes.checked_div(disk.usage.records).unwrap_or(0);
        let width =
            bytes.div_ceil((bytes / least_width.max(1)).clamp(1, MAX_EXTENTS as u64)).next_multiple_of(BLOCK_BYTES);
        Self { start: data.offset, width, needed: bytes.div_ceil(width), count: data.length / width }
    }

    fn range(&self, window: u64) -> Extent {
        Extent { offset: self.start + window * self.width, length: self.width }
    }

    /// It may end with the disk's odd end, which is no window.
    fn touched_by(&self, extent: Extent) -> RangeInclusive<u64> {
        (extent.offset - self.start) / self.width..=(extent.end() - 1 - self.start) / self.width
    }

    /// As many windows as are needed, with their records: those with the fewest bytes to move, of which no put under way has a
    /// part, and whose records all `can_go`.
    pub fn emptiest(
        &self,
        catalog: &Catalog,
        home: NamespaceNumber,
        free: &FreeMap,
        can_go: impl Fn(Slot) -> bool,
    ) -> Result<Vec<(Extent, Vec<Slot>)>, TooFew> {
        // The bytes to move, and the bytes of the window that they take.
        let mut contents = vec![Some((0, 0)); self.count as usize];
        for (slot, extent) in catalog.freeze(home).extents() {
            let footprint = can_go(slot).then(|| catalog.record(slot).footprint());
            for window in self.touched_by(extent).filter(|&window| window < self.count) {
                let (sums, part) = (&mut contents[window as usize], self.part_in(window, extent));
                *sums = sums.zip(footprint).map(|((to_move, stored), more)| (to_move + more, stored + part));
            }
        }
        let mut by_cost =
            BinaryHeap::from_iter(contents.into_iter().zip(0..).filter_map(|(it, at)| Some(Reverse((it?, at)))));
        if (by_cost.len() as u64) < self.needed {
            return Err(TooFew::CanBeCleared);
        }
        let settled = iter::from_fn(|| by_cost.pop()).filter(|&Reverse(((_, stored), window))| {
            stored + free.free_bytes_within(self.range(window)) == self.width
        });
        let chosen = self.survey(catalog, home, free, settled.map(|Reverse((_, at))| at).take(self.needed as usize));
        (chosen.len() as u64 == self.needed).then_some(chosen).ok_or(TooFew::AreSettled)
    }

    fn part_in(&self, window: u64, extent: Extent) -> u64 {
        let range = self.range(window);
        extent.end().min(range.end()) - extent.offset.max(range.offset)
    }

    /// Each of these windows with its records, unless a put under way has a part of it.
    pub fn survey(
        &self,
        catalog: &Catalog,
        home: NamespaceNumber,
        free: &FreeMap,
        windows: impl Iterator<Item = u64>,
    ) -> Vec<(Extent, Vec<Slot>)> {
        let mut found = BTreeMap::from_iter(windows.map(|window| (window, (0, Vec::new()))));
        let mut may_be_wanted = vec![false; FILTER_BYTES];
        found.keys().for_each(|&window| may_be_wanted[window as usize % FILTER_BYTES] = true);
        for (slot, extent) in catalog.freeze(home).extents() {
            for window in self.touched_by(extent).filter(|&window| may_be_wanted[window as usize % FILTER_BYTES]) {
                let Some((stored, records)) = found.get_mut(&window) else { continue };
                *stored += self.part_in(window, extent);
                records.push(slot);
            }
        }
        let settled = |(window, (stored, records))| {
            let range = self.range(window);
            (stored + free.free_bytes_within(range) == self.width).then_some((range, records))
        };
        found.into_iter().filter_map(settled).collect()
    }
}
