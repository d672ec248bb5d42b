//! A map from disjoint ranges of a disk to extent generations.

use std::collections::BTreeMap;

use kvkeep_protocol::{Extent, ExtentGeneration};

#[derive(Default)]
pub(crate) struct Ranges {
    /// From each range's start to its end and generation.
    by_offset: BTreeMap<u64, (u64, ExtentGeneration)>,
}

impl Ranges {
    pub fn len(&self) -> usize {
        self.by_offset.len()
    }

    fn touching(&self, extent: Extent) -> impl Iterator<Item = (&u64, &(u64, ExtentGeneration))> {
        self.by_offset.range(..extent.end()).rev().take_while(move |(_, (end, _))| *end > extent.offset)
    }

    /// The generation of every range that any of `extents` overlaps.
    pub fn overlapping(&self, extents: &[Extent]) -> impl Iterator<Item = ExtentGeneration> {
        extents.iter().flat_map(|extent| self.touching(*extent)).map(|(_, (_, generation))| *generation)
    }

    /// Gives `extent` this generation. What was there keeps the parts that stick out.
    pub fn set(&mut self, extent: Extent, generation: ExtentGeneration) {
        let covered: Vec<_> = self.touching(extent).map(|(offset, range)| (*offset, *range)).collect();
        for (offset, (end, older)) in covered {
            self.by_offset.remove(&offset);
            if offset < extent.offset {
                self.by_offset.insert(offset, (extent.offset, older));
            }
            if end > extent.end() {
                self.by_offset.insert(extent.end(), (end, older));
            }
        }
        self.by_offset.insert(extent.offset, (extent.end(), generation));
    }

    pub fn forget_below(&mut self, floor: ExtentGeneration) {
        self.by_offset.retain(|_, (_, generation)| *generation >= floor);
    }
}
