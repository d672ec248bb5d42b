//! Disks with enough holes to pass over slivers, against a map of what is held.

use std::collections::BTreeMap;

use kvkeep_protocol::{
    Extent,
    limits::{BLOCK_BYTES, MAX_DISK_BYTES, MAX_EXTENTS, MAX_OBJECT_BYTES},
};
use kvkeep_space::{FreeMap, Occupied};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

struct Disk {
    bounds: Extent,
    map: FreeMap,
    held: Vec<Extent>,
    ends: BTreeMap<u64, u64>,
    held_bytes: u64,
    rng: SmallRng,
}

impl Disk {
    fn new(bytes: u64) -> Self {
        let bounds = Extent { offset: MAX_DISK_BYTES - bytes, length: bytes };
        let map = FreeMap::excluding(bounds, []).unwrap();
        Self { bounds, map, held: Vec::new(), ends: BTreeMap::new(), held_bytes: 0, rng: SmallRng::seed_from_u64(1) }
    }

    fn put(&mut self, bytes: u64) -> usize {
        let extents = self.map.take(bytes, MAX_EXTENTS).expect("there is room");
        assert_eq!(extents.iter().map(|extent| extent.length).sum::<u64>(), bytes.next_multiple_of(BLOCK_BYTES));
        for &extent in &extents {
            assert!(extent.fits(self.bounds));
            assert!(self.ends.range(..extent.end()).next_back().is_none_or(|(_, &end)| end <= extent.offset));
            self.ends.insert(extent.offset, extent.end());
            self.held.push(extent);
            self.held_bytes += extent.length;
        }
        extents.len()
    }

    fn evict(&mut self) {
        let extent = self.held.swap_remove(self.rng.random_range(0..self.held.len()));
        FreeMap::prefetch_releases(&[(&self.map, extent)]);
        self.map.release(extent);
        self.ends.remove(&extent.offset);
        self.held_bytes -= extent.length;
    }

    /// Gives the mean extents of a put.
    fn churn(&mut self, puts: usize, percent_full: u64, least: u64, most: u64) -> f64 {
        let mut extents = 0;
        for _ in 0..puts {
            let bytes = self.rng.random_range(least..=most);
            extents += self.put(bytes);
            while self.held_bytes > self.bounds.length / 100 * percent_full {
                self.evict();
            }
            assert_eq!(self.map.free_bytes(), self.bounds.length - self.held_bytes);
        }
        assert!(FreeMap::excluding(self.bounds, self.held.iter().copied().zip(0..)).unwrap() == self.map);
        extents as f64 / puts as f64
    }
}

#[test]
fn a_large_disk_fills_up_and_empties() {
    let mut disk = Disk::new(512 * GIB);
    assert_eq!(disk.churn(100_000, 25, 2 * MIB, 40 * MIB), 1.0);
    assert_eq!(disk.put(MAX_OBJECT_BYTES), 1);
    assert!(disk.churn(100_000, 96, 2 * MIB, 40 * MIB) < 1.05);
    disk.churn(1, 0, 1, 1);
    assert_eq!(disk.map.take(disk.bounds.length, 1).unwrap()[..], [disk.bounds]);
}

/// As after a tenant's purge: most of the free space is in small holes, and nothing more is released.
#[test]
fn small_holes_are_ready_when_the_long_one_runs_out() {
    const OBJECT: u64 = 20 * MIB;
    for unwritten in [100, 300, 1000, 2000, 4000].map(|gib| gib * GIB) {
        let bounds = Extent { offset: 0, length: 8192 * GIB };
        let mut map = FreeMap::excluding(bounds, []).unwrap();
        let written: Vec<_> =
            (0..(bounds.length - unwritten) / OBJECT).map(|_| map.take(OBJECT, 1).unwrap()[0]).collect();
        written.chunks(4).flat_map(|four| &four[1..]).for_each(|&extent| map.release(extent));
        while map.free_bytes() > bounds.length / 25 {
            let free_gib = map.free_bytes() / GIB;
            assert!(map.take(OBJECT, MAX_EXTENTS).is_some(), "no room with {free_gib} GiB free");
        }
    }
}

#[test]
fn slivers_come_back_into_use_when_objects_shrink() {
    let mut disk = Disk::new(8 * GIB);
    disk.churn(60_000, 80, MIB / 4, MIB);
    disk.churn(60_000, 96, MIB / 64, MIB / 4);
    while disk.map.free_bytes() > 0 {
        disk.put(BLOCK_BYTES);
    }
    assert_eq!(disk.held_bytes, disk.bounds.length);
}

#[test]
fn reading_ahead_accepts_nonsense() {
    let mut disk = Disk::new(GIB);
    disk.churn(5000, 90, 1, MIB);
    let occupied = Occupied::of(disk.held.iter().copied());
    let numbers = [0, 1, disk.held[0].offset, disk.held[0].end(), MAX_DISK_BYTES, u64::MAX];
    for (offset, length) in numbers.into_iter().flat_map(|offset| numbers.map(|length| (offset, length))) {
        Occupied::prefetch([(&occupied, Extent { offset, length }); 300].into_iter());
        FreeMap::prefetch_releases(&[(&disk.map, Extent { offset, length }); 300]);
    }
    disk.churn(1, 90, 1, MIB);
}
