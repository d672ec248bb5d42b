//! Windows of a disk that are being cleared for one put. What is free in them, or comes free, is kept from all others.

use kvkeep_catalog::Name;
use kvkeep_protocol::{Extent, Few};
use kvkeep_space::FreeMap;

pub(crate) struct Aside {
    name: Name,
    /// In order.
    windows: Vec<Extent>,
    /// Taken out of the free map.
    kept: Vec<Extent>,
    pub kept_bytes: u64,
}

impl Aside {
    pub fn new(name: Name, mut windows: Vec<Extent>, free: &mut FreeMap) -> Self {
        windows.sort_unstable();
        let kept = Vec::from_iter(windows.iter().flat_map(|&window| free.take_within(window)));
        Self { name, windows, kept_bytes: kept.iter().map(|extent| extent.length).sum(), kept }
    }

    /// Call when this extent has just been given back to the free map.
    pub fn keep(&mut self, freed: Extent, free: &mut FreeMap) {
        for &window in self.windows.iter().filter(|window| window.overlaps(freed)) {
            let taken = free.take_within(window);
            self.kept_bytes += taken.iter().map(|extent| extent.length).sum::<u64>();
            self.kept.extend(taken);
        }
    }

    pub fn is_clear(&self) -> bool {
        self.kept_bytes == self.windows.iter().map(|window| window.length).sum()
    }

    pub fn can_take(&self, name: Name, bytes: u64, max_extents: usize) -> bool {
        name == self.name && self.is_clear() && bytes <= self.kept_bytes && self.windows.len() <= max_extents
    }

    /// Gives back what the put does not need. Call only if [`Self::can_take`].
    pub fn take(self, mut bytes: u64, free: &mut FreeMap) -> Few<Extent> {
        let mut taken = Few::new();
        for window in self.windows {
            let length = window.length.min(bytes);
            bytes -= length;
            if length > 0 {
                taken.push(Extent { length, ..window });
            }
            if length < window.length {
                free.release(Extent { offset: window.offset + length, length: window.length - length });
            }
        }
        taken
    }

    pub fn give_back(self, free: &mut FreeMap) {
        self.kept.into_iter().for_each(|extent| free.release(extent));
    }
}
