//! What can't be read is hidden and tried again, and never dropped.

use std::{collections::BTreeSet, io, ops::Range};

use kvkeep_node::{Disk, MemoryDisk, Node, audit};
use kvkeep_protocol::{
    ExtentGeneration, TenantId,
    data::{Refusal, Write},
    mount::{Health, NodeMessage, NodeOrder},
};

use crate::{durability::wait, rig::*};

const INDEX: u64 = 8192;

/// Brings the primary's set of hidden copies up to date, and gives its size.
fn follow(rig: &mut Rig, hidden: &mut BTreeSet<ExtentGeneration>) -> usize {
    for message in rig.sent() {
        match message {
            NodeMessage::Tried { copy, is_readable: false, .. } => _ = hidden.insert(copy.generation),
            NodeMessage::Tried { copy, .. } => _ = hidden.remove(&copy.generation),
            other => panic!("{other:?}"),
        }
    }
    hidden.len()
}

fn filled(objects: u64) -> (Rig, Vec<Write>) {
    let mut rig = Rig::open(8 << 20);
    let saved = Vec::from_iter((0..objects).map(|block| rig.put(block, 100)));
    (rig, saved)
}

fn spoil(rig: &Rig, objects: &[Write]) {
    let [first, last] = [&objects[0], &objects[objects.len() - 1]].map(|write| write.grant.extents[0]);
    rig.disk.set_unreadable_range(first.offset..last.end());
}

fn asks_to_report(rig: &mut Rig) -> bool {
    rig.pass(3000);
    rig.node.tick(rig.now);
    rig.flush();
    rig.sent().iter().any(|message| matches!(message, NodeMessage::Mount(mount) if mount.instance != config().instance))
}

#[test]
fn whatever_part_of_a_drive_is_away_for_an_hour_just_that_is_hidden_and_it_returns() {
    for away in [0..1, 0..3, 30..33, 10..20, 20..40, 0..40] as [Range<usize>; 6] {
        let ((mut rig, saved), mut hidden) = (filled(40), BTreeSet::new());
        spoil(&rig, &saved[away.clone()]);
        for (at, write) in saved.iter().enumerate() {
            assert_eq!(rig.get(write), if away.contains(&at) { Err(Refusal::DiskFailed) } else { Ok(()) });
            rig.flush();
        }
        wait(&mut rig, 3600);
        assert_eq!((rig.node.health(rig.now), follow(&mut rig, &mut hidden)), (Health::Good, away.len()));
        rig.put(100, 100);

        rig.disk.set_unreadable(false);
        wait(&mut rig, 2);
        assert_eq!(follow(&mut rig, &mut hidden), 0);
        assert!(saved.iter().all(|write| rig.get(write).is_ok()));
    }
}

#[test]
fn repeated_outages_lose_no_copy() {
    let ((mut rig, saved), mut hidden) = (filled(2), BTreeSet::new());
    for round in 0..100 {
        if round % 2 == 0 {
            rig.disk.set_unreadable(true)
        } else {
            spoil(&rig, &saved[..1])
        }
        assert_eq!(rig.get(&saved[0]), Err(Refusal::DiskFailed));
        wait(&mut rig, round);
        assert_eq!(rig.get(&saved[0]), Err(Refusal::DiskFailed));
        rig.disk.set_unreadable(false);
        wait(&mut rig, 2);
        assert_eq!((rig.get(&saved[1]), follow(&mut rig, &mut hidden)), (Ok(()), 0));
    }
    assert_eq!(rig.get(&saved[0]), Ok(()));
}

#[test]
fn a_bad_sector_keeps_no_other_copy_hidden_and_is_tried_only_while_its_copy_is_held() {
    let ((mut rig, saved), mut hidden) = (filled(10), BTreeSet::new());
    spoil(&rig, &saved);
    saved.iter().for_each(|write| assert!(rig.get(write).is_err()));
    spoil(&rig, &saved[..1]);
    wait(&mut rig, 5);
    assert_eq!(follow(&mut rig, &mut hidden), 1);

    rig.put(0, 100);
    rig.pass(3_600_000);
    assert!(!rig.node.wants_trial_read(rig.now));
}

#[test]
fn a_slow_bad_sector_holds_up_no_write_and_takes_little_of_the_drives_time() {
    let (mut rig, saved) = filled(2);
    spoil(&rig, &saved[..1]);
    assert!(rig.get(&saved[0]).is_err());
    let mut trial = rig.node.begin_trial_read(rig.now).unwrap();
    trial.run(&rig.disk);
    rig.pass(7000);
    rig.put(5, 100);
    assert_eq!(rig.node.health(rig.now), Health::Good);
    rig.node.finish_trial_read(rig.now, trial);
    rig.pass(120_000);
    assert!(!rig.node.wants_trial_read(rig.now));
    rig.pass(30_000);
    assert!(rig.node.wants_trial_read(rig.now));
}

/// Runs the trials that are due, each of which takes this long.
fn try_reads(rig: &mut Rig, millis: u64) {
    while let Some(mut trial) = rig.node.begin_trial_read(rig.now) {
        trial.run(&rig.disk);
        rig.pass(millis);
        rig.node.finish_trial_read(rig.now, trial);
    }
}

#[test]
fn many_bad_copies_keep_no_good_one_hidden_for_long() {
    // A drive that is slow to give up rests for 100 s after each failure, and tries the latest suspect first.
    for (trial_ms, is_good_last, most_seconds) in [(1, true, 3), (1, false, 30), (5000, true, 250)] {
        let ((mut rig, saved), mut hidden) = (filled(400), BTreeSet::new());
        let (bad, good) = (&saved[1..200], &saved[0]);
        spoil(&rig, &saved[..200]);
        let mut failing = Vec::from_iter(bad);
        failing.insert(if is_good_last { bad.len() } else { 0 }, good);
        failing.into_iter().for_each(|write| assert!(rig.get(write).is_err()));
        try_reads(&mut rig, trial_ms);
        spoil(&rig, bad);
        for _ in 0..most_seconds {
            rig.pass(1000);
            try_reads(&mut rig, trial_ms);
        }
        assert_eq!(follow(&mut rig, &mut hidden), bad.len());
    }
}

#[test]
fn every_primary_learns_what_became_of_a_hidden_copy_with_no_new_mount() {
    let (mut rig, saved) = filled(3);
    spoil(&rig, &saved[..2]);
    saved[..2].iter().for_each(|write| assert!(rig.get(write).is_err()));
    rig.disk.set_unreadable(false);
    rig.disk.write_at(saved[1].grant.extents[0].offset, b"rot").unwrap();
    assert_eq!(rig.get(&saved[1]), Err(Refusal::Corrupt));
    wait(&mut rig, 2);
    let (mount, tenant, key, copy) = (rig.mount, TENANT, saved[0].blocks.keys[0], copy_id(&saved[0]));
    let back = NodeMessage::Tried { mount, tenant, key, copy, is_readable: true };
    let (key, copy) = (saved[1].blocks.keys[0], copy_id(&saved[1]));
    let news = [NodeMessage::Lost { mount, tenant, key, copy, is_corrupt: true }, back];
    assert!(rig.sent().ends_with(&news));
    for _ in 0..2 {
        rig.epoch.0 += 1;
        rig.announce();
        rig.fence();
        rig.flush();
        rig.sent();
        rig.order(NodeOrder::Open { epoch: rig.epoch, mount });
        wait(&mut rig, 2);
        assert_eq!(rig.sent(), news);
        assert!(!asks_to_report(&mut rig));
    }
}

#[test]
fn entries_that_return_on_a_drive_that_takes_no_writes_are_served_and_reported_later() {
    let (mut rig, saved) = filled(64);
    rig.disk.set_unreadable_range(INDEX + 4096..INDEX + 8192);
    rig.restart();
    wait(&mut rig, 5);
    assert_eq!(rig.get(&saved[40]), Err(Refusal::DiskFailed));
    rig.sent();
    rig.disk.set_failing(true);
    rig.disk.set_unreadable(false);
    wait(&mut rig, 60);
    let mut hidden = BTreeSet::from_iter(saved[32..].iter().map(|write| write.grant.generation));
    assert_eq!(follow(&mut rig, &mut hidden), 0);
    assert!(!asks_to_report(&mut rig) && saved.iter().all(|write| rig.get(write).is_ok()));
    rig.disk.set_failing(false);
    wait(&mut rig, 10);
    assert!(asks_to_report(&mut rig));
}

/// Its second index block can't be read, and a write there either mends it or fails.
struct BadBlock<'a> {
    disk: &'a MemoryDisk,
    mends: bool,
}

impl Disk for BadBlock<'_> {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset < INDEX + 8192 && INDEX + 4096 < offset + bytes.len() as u64 {
            self.mends.then(|| self.disk.set_unreadable(false)).ok_or(io::ErrorKind::Other)?;
        }
        self.disk.write_at(offset, bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read_at(offset, buffer)
    }

    fn size(&self) -> io::Result<u64> {
        self.disk.size()
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.disk.allocate(size)
    }
}

#[test]
fn an_unneeded_index_block_is_written_afresh_and_fails_no_flush_if_that_does_not_mend_it() {
    for mends in [true, false] {
        let (mut rig, _) = filled(70);
        rig.disk.set_unreadable_range(INDEX + 4096..INDEX + 8192);
        rig.restart();
        rig.order(NodeOrder::ClearUnread { mount: rig.mount });
        for block in 100..110 {
            rig.pass(1000);
            let write = rig.grant(block, 100);
            rig.write_unsynced(&write).unwrap();
            let disk = BadBlock { disk: &rig.disk, mends };
            if let Some(mut trial) = rig.node.begin_trial_read(rig.now) {
                trial.run(&disk);
                rig.node.finish_trial_read(rig.now, trial);
            }
            let flush = rig.node.begin_flush(rig.now).unwrap();
            flush.run(&disk).unwrap();
            rig.node.finish_flush(rig.now, flush, true);
        }
        let found = audit(&rig.disk).unwrap();
        assert_eq!((found.objects, found.is_clean()), (70 - 32 + 10, mends));
    }
}

#[test]
fn an_unused_index_block_that_one_start_could_not_read_is_no_damage() {
    let (mut rig, _) = filled(10);
    rig.disk.set_unreadable_range(INDEX + 8192..INDEX + 8192 + 512);
    rig.restart();
    rig.put(20, 100);
    rig.disk.set_unreadable(false);
    let found = audit(&rig.disk).unwrap();
    assert_eq!((found.objects, found.damaged_index_slots), (11, 0));
}

#[test]
fn entries_that_a_start_cannot_read_are_left_alone_and_return() {
    for restarts in [false, true] {
        let (mut rig, mut saved) = filled(63);
        // Its two slots lie on both sides of a block's end.
        let scattered = rig.grant_in(&Vec::from_iter((0..8).map(|part| (200 + 2 * part, 1))), 32_000);
        rig.write(&scattered).unwrap();
        saved.push(scattered);
        rig.disk.set_unreadable_range(INDEX + 4096..INDEX + 8192);
        rig.restart();
        assert_eq!(rig.report().len(), 32);
        // The primary has evicted one that is not listed, and purged another tenant.
        saved[40] = rig.put(40, 100);
        saved.extend((300..400).map(|block| rig.put(block, 100)));
        let below = ExtentGeneration::new(rig.epoch, 0);
        let spared = Vec::from_iter(saved[32..64].iter().flat_map(|write| write.grant.extents.iter().copied()));
        let free = rig.node.geometry().data.offset + 201 * 4096;
        rig.disk.write_at(free, b"purged").unwrap();
        rig.order(NodeOrder::Erase { below, purges: vec![(TenantId([2; 16]), below)], spared, key_spaces: Vec::new() });
        wait(&mut rig, 600);
        assert!(rig.sent().contains(&NodeMessage::ErasedInPart(below)));
        assert_eq!(rig.disk.image()[free as usize..][..6], [0; 6]);
        assert!(!asks_to_report(&mut rig));

        rig.disk.set_unreadable(false);
        if restarts {
            rig.restart();
        } else {
            wait(&mut rig, 2);
            assert!(asks_to_report(&mut rig));
        }
        assert_eq!(rig.report().len(), saved.len());
        assert!(saved.iter().all(|write| rig.get(write).is_ok()));
    }
}

#[test]
fn a_purge_that_spared_unlisted_copies_of_its_tenant_serves_none_and_is_done_again() {
    for is_mended in [true, false] {
        let (mut rig, saved) = filled(3);
        rig.disk.set_unreadable_range(INDEX..INDEX + 4096);
        rig.restart();
        // The file is an older copy, and the primary has other records in these ranges.
        let ranges = Vec::from_iter(saved.iter().map(|write| write.grant.extents[0]));
        let is_zero = |rig: &Rig| ranges.iter().all(|it| rig.disk.image()[it.offset as usize..][..100] == [0; 100]);
        let below = ExtentGeneration::new(rig.epoch, 1000);
        let erase = |rig: &mut Rig, spared| {
            rig.order(NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared, key_spaces: Vec::new() });
            wait(rig, 2);
            let sent = rig.sent();
            [NodeMessage::ErasedInPart(below), NodeMessage::Erased(below)].map(|it| sent.contains(&it))
        };
        for _ in 0..2 {
            assert_eq!((erase(&mut rig, ranges.clone()), is_zero(&rig)), ([true, false], false));
        }
        if is_mended {
            rig.disk.set_unreadable(false);
            wait(&mut rig, 2);
            assert!(saved.iter().all(|write| rig.get(write) == Err(Refusal::Absent)));
        }
        let spared = if is_mended { ranges.clone() } else { Vec::new() };
        assert_eq!((erase(&mut rig, spared), is_zero(&rig)), ([false, true], true));
    }
}

#[test]
fn damage_to_the_newest_entry_does_not_make_a_disk_look_older() {
    let (rig, saved) = filled(3);
    rig.disk.write_at(INDEX + 2 * 128 + 60, b"rot").unwrap();
    let node = Node::open(&rig.disk, config()).unwrap();
    assert_eq!((node.objects(), node.recency().0), (2, saved[2].grant.generation));
}

#[test]
fn a_listed_copy_that_cannot_be_read_keeps_no_erasure_from_ending() {
    // The first block of the index has 32 entries.
    let (mut rig, saved) = filled(40);
    rig.disk.set_unreadable_range(INDEX..INDEX + 4096);
    rig.restart();
    let [unlisted, listed] = [&saved[0], &saved[39]].map(|write| write.grant.extents[0]);
    let below = ExtentGeneration::new(rig.epoch, 1000);
    let erase = |rig: &mut Rig, spared| {
        rig.order(NodeOrder::Erase {
            below,
            purges: vec![(TenantId::of("another"), below)],
            spared,
            key_spaces: Vec::new(),
        });
        wait(rig, 2);
        let is_zero = rig.disk.image()[unlisted.offset as usize..][..100] == [0; 100];
        (rig.sent().contains(&NodeMessage::Erased(below)), is_zero)
    };
    assert_eq!(erase(&mut rig, vec![unlisted, listed]), (false, false));
    assert_eq!(erase(&mut rig, vec![listed]), (true, true));
    assert!(rig.get(&saved[39]).is_ok());
}

#[test]
fn a_drive_is_dead_only_while_none_of_it_can_be_read() {
    const MIB: u64 = 1 << 20;
    // The file is cut short before the only object, or a quarter of the drive works, or none of it.
    for (size, working, seconds, health) in [
        (MIB / 2, 0..u64::MAX, 1, Health::Good),
        (8 * MIB, 2 * MIB..4 * MIB, 8, Health::Good),
        (8 * MIB, 0..0, 8, Health::Failed),
    ] {
        let mut rig = Rig::open(8 * MIB);
        let saved = rig.put(1500, 100);
        spoil(&rig, std::slice::from_ref(&saved));
        assert!(rig.get(&saved).is_err());
        for second in 1..30 {
            while let Some(mut trial) = rig.node.begin_trial_read(rig.now) {
                trial.run(&Partial { size, working: working.clone(), ..Partial::whole(&rig.disk) });
                rig.node.finish_trial_read(rig.now, trial);
            }
            assert!(second < seconds || rig.node.health(rig.now) == health, "{working:?} after {second} s");
            rig.pass(1000);
        }
    }
}
