//! A disk cut into equal windows, so wide that an object fits in as many as it may have extents.

use std::{collections::BTreeMap, ops::RangeInclusive};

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

pub(super) struct Grid {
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
    pub fn touched_by(&self, extent: Extent) -> RangeInclusive<u64> {
        (extent.offset - self.start) / self.width..=(extent.end() - 1 - self.start) / self.width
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
        let mut is_wanted = vec![false; self.count as usize + 1];
        found.keys().for_each(|&window| is_wanted[window as usize] = true);
        for (slot, extent) in catalog.freeze(home).extents() {
            for window in self.touched_by(extent).filter(|&window| is_wanted.get(window as usize) == Some(&true)) {
                let ((stored, records), range) = (found.entry(window).or_default(), self.range(window));
                *stored += extent.end().min(range.end()) - extent.offset.max(range.offset);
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
