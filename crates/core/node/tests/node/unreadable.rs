//! What can't be read is hidden and tried again, and never dropped.

use std::{collections::BTreeSet, ops::Range};

use kvkeep_node::{Disk, Node};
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

#[test]
fn a_new_primary_gets_a_report_if_the_last_may_not_have_logged_that_a_copy_is_back() {
    let (mut rig, saved) = filled(2);
    rig.take_over();
    assert!(!asks_to_report(&mut rig));
    spoil(&rig, &saved[..1]);
    assert!(rig.get(&saved[0]).is_err());
    rig.disk.set_unreadable(false);
    wait(&mut rig, 2);
    assert!(!asks_to_report(&mut rig));
    rig.take_over();
    assert!(asks_to_report(&mut rig));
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
        rig.order(NodeOrder::Erase { below, purges: vec![(TenantId([2; 16]), below)], spared });
        wait(&mut rig, 600);
        assert!(rig.sent().contains(&NodeMessage::Erased(below)));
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
fn damage_to_the_newest_entry_does_not_make_a_disk_look_older() {
    let (rig, saved) = filled(3);
    rig.disk.write_at(INDEX + 2 * 128 + 60, b"rot").unwrap();
    let node = Node::open(&rig.disk, config()).unwrap();
    assert_eq!((node.objects(), node.recency().0), (2, saved[2].grant.generation));
}
