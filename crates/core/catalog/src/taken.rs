//! What a namespace's records have taken of its disk, for building its free map on another thread.
//!
//! Walking 60 million records takes seconds of CPU, for which every disk would wait at a promotion. The catalog already
//! keeps their ranges merged and in order, so the records themselves are walked only to find out which are corrupt.

use kvkeep_protocol::{
    Extent, MountGeneration,
    probe::{self, Guard},
};
use kvkeep_space::{FreeMap, Occupied};

use crate::{Catalog, CopyName, Frozen, NamespaceNumber};

/// The ranges of all of one namespace's records at one moment.
#[derive(Clone, Debug)]
pub struct Taken {
    pub mount: MountGeneration,
    bounds: Extent,
    ranges: Ranges,
}

#[derive(Clone, Debug)]
enum Ranges {
    /// No records overlap or lie out of bounds.
    Merged(Occupied),
    /// Some may.
    Suspect(Box<Frozen>),
}

impl Catalog {
    /// It copies nothing just after a promotion, or the namespace's report.
    pub fn taken(&self, number: NamespaceNumber) -> Taken {
        let namespace = self.namespace(number);
        let bounds = namespace.mounted.disk.geometry.data;
        let is_sound = namespace.occupied.bytes() == namespace.usage.bytes && namespace.occupied.lies_within(bounds);
        let ranges = match is_sound {
            true => Ranges::Merged(namespace.occupied.clone()),
            false => Ranges::Suspect(Box::new(self.freeze(number))),
        };
        Taken { mount: namespace.mounted.mount, bounds, ranges }
    }
}

impl Taken {
    /// The rest of the disk. The error lists the records that overlap or lie out of bounds.
    pub fn free_map(&self) -> Result<FreeMap, Vec<CopyName>> {
        let are_counted = !probe::broken(Guard::RebuildFromRecords);
        match &self.ranges {
            Ranges::Merged(occupied) => {
                let extents = occupied.extents().map(|extent| (extent, 0)).filter(|_| are_counted);
                Ok(FreeMap::excluding(self.bounds, extents).expect("they were found to be sound"))
            }
            Ranges::Suspect(frozen) => {
                let extents = frozen.extents().map(|(slot, extent)| (extent, slot.0)).filter(|_| are_counted);
                FreeMap::excluding(self.bounds, extents).map_err(|conflict| {
                    let involved = frozen.records().filter(|(slot, _)| conflict.tags.binary_search(&slot.0).is_ok());
                    involved.map(|(_, record)| frozen.name_of(record)).collect()
                })
            }
        }
    }
}
