//! Checks a dump of the records against the ledger and the disks.
//!
//! An acknowledged object that is not in the dump has vanished. Those beyond the number that the masters evicted are
//! lost.

use std::ops::AddAssign;

use kvkeep_protocol::{admin::StoredExtent, limits::BLOCK_BYTES};
use rayon::prelude::*;

use crate::{
    disk,
    ledger::{self, Numbers},
    world::World,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Range {
    block: u32,
    blocks: u32,
    number: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Findings {
    /// Extents that begin inside an earlier one.
    pub overlaps: u64,
    /// Extents of an object that their disk does not hold.
    pub unbacked: u64,
    pub lost: u64,
}

impl AddAssign for Findings {
    fn add_assign(&mut self, other: Self) {
        self.overlaps += other.overlaps;
        self.unbacked += other.unbacked;
        self.lost += other.lost;
    }
}

pub struct Audit<'a> {
    world: &'a World,
    by_disk: Vec<Vec<Range>>,
    foreign: u64,
}

impl<'a> Audit<'a> {
    /// Call before asking for the dump.
    pub fn new(world: &'a World) -> Self {
        world.disks.iter().for_each(|disk| disk.lock().begin_audit());
        Self { world, by_disk: vec![Vec::new(); world.disks.len()], foreign: 0 }
    }

    pub fn add(&mut self, extent: StoredExtent) {
        match (self.by_disk.get_mut(disk::index_of(extent.namespace)), ledger::number_of(extent.object)) {
            (Some(ranges), Some(number)) => ranges.push(Range {
                block: (extent.offset / BLOCK_BYTES) as u32,
                blocks: (extent.length / BLOCK_BYTES) as u32,
                number: number as u32,
            }),
            _ => self.foreign += 1,
        }
    }

    /// No put may be under way. `dropped` is how many objects had reason to go since the last audit.
    pub fn finish(self, dropped: u64) -> Findings {
        let present = Numbers::below(self.world.ledger.issued());
        let of_disks = self.by_disk.into_par_iter().zip(&self.world.disks).map(|(mut ranges, disk)| {
            let held = disk.lock().end_audit();
            ranges.sort_unstable();
            let (mut findings, mut end) = (Findings::default(), 0);
            for range in ranges {
                findings.overlaps += u64::from(u64::from(range.block) < end);
                end = end.max(u64::from(range.block) + u64::from(range.blocks));
                match held.binary_search(&range.number) {
                    Ok(_) => present.insert(range.number.into()),
                    Err(_) => findings.unbacked += 1,
                }
            }
            findings
        });
        let mut findings = Findings { unbacked: self.foreign, ..Findings::default() };
        for of_disk in of_disks.collect::<Vec<_>>() {
            findings += of_disk;
        }
        findings.lost = self.world.ledger.saved.retain(&present).saturating_sub(dropped);
        findings
    }
}

#[cfg(test)]
mod tests {
    use kvkeep_protocol::{
        Epoch, Extent, ExtentGeneration, MountGeneration,
        data::{Grant, GrantKey},
        mount::{Mark, NodeOrder},
    };

    use super::*;

    /// Saves puts 0 to 2 on one disk, and audits a dump of these (number, first block) pairs, two blocks each.
    fn audit(dumped: &[(u64, u64)], evicted: u64) -> Findings {
        let world = World::new(1, 3, 1, 1 << 30);
        let (epoch, mount, namespace) = (Epoch(1), MountGeneration(1), disk::namespace(0));
        let fence = NodeOrder::Fence { mark: Mark { epoch, position: 1, reign: 1 }, mount, key: GrantKey([0; 32]) };
        for order in [fence, NodeOrder::Open { epoch, mount }] {
            world.disks[0].lock().obey(order).unwrap();
        }
        for number in world.ledger.issue(3) {
            let generation = ExtentGeneration::new(epoch, number);
            let extents = vec![Extent { offset: BLOCK_BYTES, length: BLOCK_BYTES }];
            let grant =
                Grant { namespace, address: "a:1".into(), mount, generation, extents, seal: [0; 16], priority: 0 };
            assert!(world.write(&grant, number));
            world.ledger.saved.insert(number);
        }
        let mut audit = Audit::new(&world);
        for &(number, block) in dumped {
            let (offset, length) = (block * BLOCK_BYTES, 2 * BLOCK_BYTES);
            audit.add(StoredExtent { namespace, offset, length, object: ledger::object(number) });
        }
        audit.finish(evicted)
    }

    #[test]
    fn finds_each_kind_of_damage_and_nothing_else() {
        let clean = Findings::default();
        assert_eq!(audit(&[(0, 1), (1, 3), (2, 5)], 0), clean);
        assert_eq!(audit(&[(0, 1), (1, 3)], 1), clean);
        assert_eq!(audit(&[(0, 1), (1, 3)], 0), Findings { lost: 1, ..clean });
        assert_eq!(audit(&[(0, 1), (1, 2), (2, 5)], 0), Findings { overlaps: 1, ..clean });
        assert_eq!(audit(&[(0, 1), (1, 3), (2, 5), (9, 7)], 0), Findings { unbacked: 1, ..clean });
    }
}
