//! A disk file opens or is refused by name, and damage costs only what it hits.

use std::{cell::Cell, io};

use kvkeep_node::{Disk, MemoryDisk, Node, OpenError, audit, format, grow, inspect, needs_format};
use kvkeep_protocol::{Epoch, data::Write};
use proptest::prelude::*;

use crate::rig::*;

const INDEX: usize = 8192;
const SLOT: usize = 128;

/// Counts the bytes read, and fails every change after the first few.
struct Watched<'a> {
    disk: &'a MemoryDisk,
    read: Cell<usize>,
    changes_left: Cell<usize>,
}

impl<'a> Watched<'a> {
    fn new(disk: &'a MemoryDisk, changes: usize) -> Self {
        Self { disk, read: Cell::new(0), changes_left: Cell::new(changes) }
    }

    fn change(&self) -> io::Result<&MemoryDisk> {
        self.changes_left.set(self.changes_left.get().checked_sub(1).ok_or(io::ErrorKind::Other)?);
        Ok(self.disk)
    }
}

impl Disk for Watched<'_> {
    fn size(&self) -> io::Result<u64> {
        self.disk.size()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read.set(self.read.get() + buffer.len());
        self.disk.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change()?.write_at(offset, bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.change()?.sync()
    }
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.change()?.allocate(size)
    }
}

/// A disk of any size, of which only the front is stored.
struct Sparse(MemoryDisk, u64);

impl Disk for Sparse {
    fn size(&self) -> io::Result<u64> {
        Ok(self.1)
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn allocate(&self, _: u64) -> io::Result<()> {
        self.0.allocate(2 << 20)
    }
}

fn small_disk() -> (Rig, Vec<Write>) {
    let mut rig = Rig::open(64 << 10);
    let mut writes = vec![rig.put(0, 1), rig.put(1, 5000), rig.put(3, 77)];
    writes.push(rig.grant_in(&[12, 11, 10, 9, 8, 7, 6, 5].map(|block| (block, 1)), 30_000));
    rig.write(&writes[3]).unwrap();
    (rig, writes)
}

fn open(image: Vec<u8>) -> Result<Node, OpenError> {
    Node::open(&MemoryDisk::from_image(image), config())
}

#[test]
fn a_stored_version_1_disk_opens() {
    let stored = MemoryDisk::from_image(include_bytes!("../fixtures/version-1.disk").to_vec());
    let found = audit(&stored).unwrap();
    assert_eq!((found.namespace, found.cluster, found.epoch), (NAMESPACE, Some(CLUSTER), Some(Epoch(1))));
    assert_eq!((found.objects, found.object_bytes, found.is_clean()), (4, 35_078, true));
    let mut rig = Rig::unmounted(stored);
    rig.take_over();
    assert!(small_disk().1.iter().all(|write| rig.get(write).is_ok()));
}

#[test]
fn every_size_has_room_and_a_start_reads_only_the_used_index() {
    for (size, extents, usable) in [
        (64 << 10, 13, 0.8),
        (512 << 20, 110_000, 0.97),
        (1 << 30, 220_000, 0.97),
        (8_000_000_000_000, 4_000_000, 0.999),
    ] {
        let disk = Sparse(MemoryDisk::default(), size);
        format(&disk, size, NAMESPACE).unwrap();
        let geometry = Node::open(&disk, config()).unwrap().geometry();
        assert!(geometry.is_valid() && geometry.data.end() <= size);
        assert!(geometry.max_extents >= extents && geometry.data.length as f64 >= size as f64 * usable);
    }
    assert!(matches!(format(&MemoryDisk::default(), 4096, NAMESPACE), Err(OpenError::BadSize(4096))));
}

#[test]
fn a_zeroed_stretch_of_a_large_index_costs_only_its_entries() {
    let mut rig = Rig::open(100 << 20);
    for block in 0..17_000 {
        let write = rig.grant(block, 1);
        rig.write_unsynced(&write).unwrap();
    }
    rig.flush();
    let reported = rig.report();
    assert!(reported.len() == 17_000 && reported.is_sorted_by(|a, b| a < b));
    let watched = Watched::new(&rig.disk, 0);
    assert_eq!(Node::open(&watched, config()).unwrap().objects(), 17_000);
    assert!(watched.read.get() as u64 <= rig.node.geometry().data.offset);
    rig.disk.write_at(INDEX as u64, &vec![0; 16_384 * SLOT]).unwrap();
    rig.restart();
    assert_eq!(rig.report().len(), 17_000 - 16_384);
}

#[test]
fn a_crash_at_any_step_of_formatting_leaves_a_usable_file() {
    for (steps, survives) in (0..10).flat_map(|steps| [(steps, false), (steps, true)]) {
        let disk = MemoryDisk::default();
        let finished = format(&Watched::new(&disk, steps), 64 << 10, NAMESPACE).is_ok();
        disk.crash(|| survives);
        if needs_format(&disk).unwrap() {
            assert!(!finished);
            format(&disk, 64 << 10, NAMESPACE).unwrap();
        }
        Rig::unmounted(disk).take_over();
    }
}

#[test]
fn a_crash_at_any_step_of_growing_keeps_every_object() {
    let (rig, writes) = small_disk();
    let stored = include_bytes!("../fixtures/version-1.disk").to_vec();
    let grown_before = MemoryDisk::from_image(rig.disk.image());
    grow(&grown_before, 100 << 10).unwrap();
    for image in [stored, grown_before.image()] {
        for (steps, pattern) in (0..9).flat_map(|steps| [0u32, !0, 0x5555_5555, 0xAAAA_AAAA].map(|it| (steps, it))) {
            let disk = MemoryDisk::from_image(image.clone());
            let finished = grow(&Watched::new(&disk, steps), 1 << 20).is_ok();
            assert_eq!(finished, steps >= 7);
            let mut survivors = (0..).map(|sector| pattern.rotate_right(sector) & 1 == 1);
            disk.crash(|| survivors.next().unwrap());
            let size = inspect(&disk).unwrap().unwrap().size;
            assert!(size == 1 << 20 || !finished && size == image.len() as u64);
            assert_eq!(audit(&disk).map(|found| (found.objects, found.is_clean())).unwrap(), (4, true));

            grow(&disk, 2 << 20).unwrap();
            let mut rig = Rig::unmounted(disk);
            rig.take_over();
            assert!(writes.iter().all(|write| rig.get(write).is_ok()));
        }
    }
}

#[test]
fn a_grown_disk_fills_its_new_space_and_its_new_index() {
    let (mut rig, mut writes) = small_disk();
    for size in [1 << 20, 50 << 20] {
        let before = rig.node.geometry().data;
        // As on a device that held something else.
        rig.disk.write_at(rig.disk.size().unwrap(), &vec![0x5A; (size - rig.disk.size().unwrap()) as usize]).unwrap();
        grow(&rig.disk, size).unwrap();
        rig.restart();
        let after = rig.node.geometry();
        assert!(after.data.offset == before.offset && after.data.length > size * 9 / 10);
        let blocks = before.length / 4096..after.data.length / 4096;
        writes
            .extend(blocks.rev().take(after.max_extents as usize - 300.min(writes.len() + 1)).map(|at| rig.put(at, 9)));
        rig.restart();
        assert!(writes.iter().all(|write| rig.get(write).is_ok()));
        assert!(audit(&rig.disk).unwrap().is_clean());
    }
    assert!(writes.len() > 10_000);
}

#[test]
fn too_small_a_growth_changes_nothing_and_names_one_that_works() {
    for size in [64 << 10, 1_000_001, 40 << 20] {
        let disk = formatted(size);
        let before = disk.image();
        let Err(OpenError::GrowsTooLittle(enough)) = grow(&disk, size + 1) else { panic!("it grew") };
        assert!(disk.image() == before);
        grow(&disk, enough).unwrap();
    }
}

#[test]
fn files_that_are_not_whole_or_not_ours_are_refused_by_name() {
    let image = small_disk().0.disk.image();
    let changed = |places: &[usize]| {
        let mut image = image.clone();
        places.iter().for_each(|place| image[*place] ^= 8);
        open(image)
    };
    assert!(matches!(open(b"a user's notes".to_vec()), Err(OpenError::NotOurs)));
    assert!(matches!(open(vec![0; 64 << 10]), Err(OpenError::NotOurs)));
    let (mut newer, next) = (image.clone(), kvkeep_node::FORMAT_VERSION + 1);
    [12, 4096 + 12].into_iter().for_each(|at| newer[at..at + 4].copy_from_slice(&next.to_le_bytes()));
    assert!(matches!(open(newer), Err(OpenError::UnknownVersion(version)) if version == next));
    assert!(matches!(changed(&[30, 4096 + 30]), Err(OpenError::Damaged)));
    for length in [600, 4096, 40_000] {
        assert!(matches!(open(image[..length].to_vec()), Err(OpenError::Truncated { expected: 65_536, .. })));
    }
    for one_superblock in [0, 12, 30, 4096, 4096 + 12, 4096 + 30] {
        assert_eq!(changed(&[one_superblock]).unwrap().objects(), 4);
    }
}

#[test]
fn one_whole_superblock_of_a_later_version_refuses_the_disk() {
    for at in [0, 4096] {
        let mut image = small_disk().0.disk.image();
        image[at + 12] = 99;
        let checksum = twox_hash::XxHash3_64::oneshot(&image[at..at + 504]);
        image[at + 504..at + 512].copy_from_slice(&checksum.to_le_bytes());
        assert!(matches!(open(image), Err(OpenError::UnknownVersion(99))));
    }
}

/// Its index has three full blocks and a part of a fourth.
fn hundred_objects() -> Rig {
    let mut rig = Rig::open(4 << 20);
    (0..100).for_each(|block| _ = rig.put(block, 100));
    rig.pass(5000);
    rig.flush();
    rig
}

#[test]
fn an_unreadable_sector_costs_only_the_entries_in_its_block() {
    for (sector, left) in [(0, 100), (4096, 100), (INDEX as u64 + 1024, 68), (INDEX as u64 + (64 << 10), 100)] {
        let mut rig = hundred_objects();
        rig.disk.set_unreadable_range(sector..sector + 512);
        assert_eq!(audit(&rig.disk).unwrap().objects, left);
        rig.restart();
        assert_eq!(rig.report().len() as u64, left);
        if sector >= INDEX as u64 {
            assert!(matches!(grow(&rig.disk, 8 << 20), Err(OpenError::IndexUnreadable)));
            // Its entries are given up, so they don't return with the sector.
            rig.order(kvkeep_protocol::mount::NodeOrder::ClearUnread { mount: rig.mount });
            crate::durability::wait(&mut rig, 2);
            rig.disk.set_unreadable(false);
            crate::durability::wait(&mut rig, 5);
        }
        grow(&rig.disk, 8 << 20).unwrap();
        assert_eq!(audit(&rig.disk).unwrap().objects, left);
    }
}

#[test]
fn an_index_that_cannot_be_read_at_all_is_not_taken_for_an_empty_one() {
    let mut rig = hundred_objects();
    rig.disk.set_unreadable(true);
    assert!(matches!(Node::open(&rig.disk, config()), Err(OpenError::Io(_))));

    rig.disk.set_unreadable_range(INDEX as u64..rig.node.geometry().data.offset);
    assert!(!audit(&rig.disk).unwrap().is_clean());
    rig.restart();
    crate::durability::wait(&mut rig, 60);
    assert!(
        rig.sent().contains(&kvkeep_protocol::mount::NodeMessage::IndexUnreadable { mount: rig.mount, restored: None })
    );
    rig.disk.set_unreadable(false);
    crate::durability::wait(&mut rig, 2);
    assert_eq!(rig.report().len(), 100);
}

#[test]
fn a_flush_after_a_failed_one_writes_whole_blocks_and_keeps_their_other_entries() {
    let mut rig = hundred_objects();
    let write = rig.grant(200, 100);
    rig.write_unsynced(&write).unwrap();
    rig.disk.write_at(INDEX as u64 + 3 * 4096, &[0x55; 4096]).unwrap();
    let flush = rig.node.begin_flush(rig.now).unwrap();
    rig.node.finish_flush(rig.now, flush, false);
    rig.pass(5000);
    rig.flush();
    assert_eq!(audit(&rig.disk).map(|found| (found.objects, found.is_clean())).unwrap(), (100, true));
}

#[test]
fn an_audit_finds_a_zeroed_block_of_the_index_and_not_a_write_under_way() {
    for (block, damaged) in [(1, 32), (3, 4)] {
        let rig = hundred_objects();
        rig.disk.write_at(INDEX as u64 + block * 4096, &[0; 4096]).unwrap();
        assert_eq!(audit(&rig.disk).unwrap().damaged_index_slots, damaged);
    }
    let mut rig = hundred_objects();
    let unfinished = rig.grant(200, 100);
    let _writer = rig.begin(&unfinished).unwrap();
    rig.put(201, 100);
    rig.pass(5000);
    rig.flush();
    assert!(audit(&rig.disk).unwrap().is_clean());
}

#[test]
fn an_audit_names_what_is_damaged() {
    let (rig, writes) = small_disk();
    rig.disk.write_at(INDEX as u64 + 9, b"rot").unwrap();
    rig.disk.write_at(writes[1].grant.extents[0].offset, b"rot").unwrap();
    let found = audit(&rig.disk).unwrap();
    assert_eq!(
        (found.objects, found.damaged_index_slots, found.damaged_objects),
        (3, 1, vec![writes[1].blocks.object])
    );
}

proptest! {
    #[test]
    fn damage_to_the_index_costs_only_the_entries_hit(flips in prop::collection::btree_map(0..8 * SLOT, 1..=255u8, 1..4)) {
        let (rig, writes) = small_disk();
        let mut image = rig.disk.image();
        flips.iter().for_each(|(place, flip)| image[INDEX + place] ^= flip);
        let mut rig = Rig::unmounted(MemoryDisk::from_image(image));
        rig.take_over();
        for (write, slots) in writes.iter().zip([0..1, 1..2, 2..3, 3..5]) {
            let hit = flips.keys().any(|place| slots.contains(&(place / SLOT)));
            prop_assert_eq!(rig.get(write).is_ok(), !hit);
        }
        rig.restart();
        prop_assert_eq!(audit(&rig.disk).unwrap().damaged_index_slots, 0);
    }

    /// Checksums are made right again, so that the decoder itself meets the nonsense.
    #[test]
    fn no_index_or_superblock_makes_the_node_panic_or_serve_wrong_bytes(
        slot_changes in prop::collection::vec((0..5 * SLOT, prop_oneof![0..16u8, any::<u8>()]), 0..6),
        superblock_changes in prop::collection::vec((16..110usize, any::<u8>()), 0..2),
        (from, to) in (0..8usize, 0..8usize),
    ) {
        use twox_hash::XxHash3_64;

        let (rig, writes) = small_disk();
        let mut image = rig.disk.image();
        image.copy_within(INDEX + from * SLOT..INDEX + (from + 1) * SLOT, INDEX + to * SLOT);
        slot_changes.iter().for_each(|(place, byte)| image[INDEX + place] = *byte);
        for slot in image[INDEX..].chunks_mut(SLOT).take(8) {
            let checksum = XxHash3_64::oneshot_with_seed(u128::from_le_bytes(NAMESPACE.0) as u64, &slot[..120]);
            slot[120..].copy_from_slice(&checksum.to_le_bytes());
        }
        let mut rig = Rig::unmounted(MemoryDisk::from_image(image.clone()));
        rig.take_over();
        for write in &writes {
            let _right_bytes_or_a_miss = rig.get(write);
        }
        for block in image.chunks_mut(4096).take(2) {
            superblock_changes.iter().for_each(|(place, byte)| block[*place] = *byte);
            let checksum = XxHash3_64::oneshot(&block[..504]);
            block[504..512].copy_from_slice(&checksum.to_le_bytes());
        }
        let _opened_or_refused = audit(&MemoryDisk::from_image(image));
    }
}

/// B1543.
#[test]
fn an_audit_finds_either_superblock_damaged() {
    for at in [60, 4096 + 60] {
        let mut rig = Rig::open(1 << 20);
        assert!(kvkeep_node::audit(&rig.disk).unwrap().is_clean());
        rig.disk.write_at(at, b"rot").unwrap();
        assert!(!kvkeep_node::audit(&rig.disk).unwrap().is_clean());
        rig.restart();
        assert!(kvkeep_node::audit(&rig.disk).unwrap().is_clean());
    }
}
