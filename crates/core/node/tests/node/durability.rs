//! An acknowledged write survives any crash, and a failing disk says so.

use kvkeep_node::{Direction, Disk, Node, audit};
use kvkeep_protocol::{
    Generations,
    data::{Refusal, Write},
    limits::CHUNK_BYTES,
    mount::{Health, Mark, NodeMessage, NodeOrder, Recovery},
};
use proptest::prelude::*;

use crate::rig::*;

#[test]
fn one_flush_covers_every_write_that_had_finished_and_no_other() {
    let mut rig = Rig::open(1 << 20);
    let writes = [0, 1, 2].map(|block| rig.grant(block, 100));
    let early = [0, 1].map(|index| (rig.write_unsynced(&writes[index]).unwrap(), Ok(())));
    let flush = rig.node.begin_flush(rig.now).unwrap();
    flush.run(&rig.disk).unwrap();
    rig.write_unsynced(&writes[2]).unwrap();
    assert!(rig.node.begin_flush(rig.now).is_none());
    rig.node.finish_flush(rig.now, flush, true);
    rig.sent();
    assert_eq!(rig.done, early);
}

#[test]
fn a_failed_sync_fails_every_write_begun_and_writes_resume_unaided() {
    let mut rig = Rig::open(4 << 20);
    let saved = rig.put(0, 100);
    let (covered, midway) = (rig.grant(1, 100), rig.grant(2, 2 * CHUNK_BYTES as u64));
    let mut writer = rig.begin(&midway).unwrap();
    rig.write_chunk(&mut writer, &midway, 0).unwrap();
    let id = rig.write_unsynced(&covered).unwrap();
    rig.disk.set_failing(true);
    rig.flush();
    assert_eq!(rig.done.last(), Some(&(id, Err(Refusal::DiskFailed))));
    rig.pass(60_000);
    rig.flush();
    assert_eq!((rig.node.health(rig.now), rig.get(&saved)), (Health::ReadOnly, Ok(())));

    rig.disk.set_failing(false);
    rig.pass(5000);
    rig.flush();
    assert_eq!(rig.node.health(rig.now), Health::Good);
    assert!(rig.write_chunk(&mut writer, &midway, 1).is_err());
    let later = rig.put(300, 100);
    assert_eq!(rig.report(), [saved.grant.generation, later.grant.generation]);
}

#[test]
fn a_disk_that_does_not_answer_is_stalled_until_it_does() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.put(0, 100);
    rig.pass(60_000);
    let reader = rig.node.begin_read(&OWNER, &read_of(&write)).unwrap();
    let pin = rig.node.pin(rig.now, reader.access()).unwrap().unwrap();
    assert_eq!(rig.node.health(rig.now), Health::Good);
    rig.pass(2000);
    assert_eq!(rig.node.health(rig.now), Health::Behind);
    assert!(!rig.node.is_stalled(rig.now, Direction::Read), "transfers wait out a short pause");
    rig.pass(1000);
    assert_eq!(rig.node.health(rig.now), Health::Stalled);
    assert!(rig.node.is_stalled(rig.now, Direction::Read));
    rig.node.unpin(rig.now, pin, true).unwrap();
    assert_eq!(rig.node.health(rig.now), Health::Good);
}

#[test]
fn a_disk_that_reads_during_a_long_sync_is_behind_until_that_ends() {
    let mut rig = Rig::open(1 << 20);
    let (saved, write) = (rig.put(0, 100), rig.grant(1, 100));
    rig.write_unsynced(&write).unwrap();
    let flush = rig.node.begin_flush(rig.now).unwrap();
    rig.pass(1000);
    assert_eq!((rig.get(&saved), rig.node.health(rig.now)), (Ok(()), Health::Behind));
    flush.run(&rig.disk).unwrap();
    rig.node.finish_flush(rig.now, flush, true);
    assert_eq!(rig.node.health(rig.now), Health::Good);
}

#[test]
fn a_drive_that_fails_its_reads_stays_unmounted_and_loses_nothing() {
    let mut rig = Rig::open(1 << 20);
    let saved = rig.put(0, 100);
    rig.disk.set_unreadable(true);
    for _ in 0..10 {
        assert_eq!(rig.get(&saved), Err(Refusal::DiskFailed));
        rig.pass(5000);
        rig.flush();
        assert_eq!(rig.node.health(rig.now), Health::Failed);
    }
    rig.sent();
    rig.order(kvkeep_protocol::mount::NodeOrder::Remount);
    assert_eq!(rig.sent(), []);

    rig.disk.set_unreadable(false);
    rig.pass(5000);
    rig.flush();
    assert_eq!((rig.node.health(rig.now), rig.get(&saved)), (Health::Good, Ok(())));
}

#[test]
fn a_drive_that_reads_its_superblocks_and_no_body_has_failed_and_loses_nothing() {
    let mut rig = Rig::open(1 << 20);
    let saved = [0, 1, 100].map(|block| rig.put(block, 100));
    rig.disk.set_unreadable_range(rig.node.geometry().data.offset..u64::MAX);
    for write in saved.iter().cycle().take(12) {
        assert_eq!(rig.get(write), Err(Refusal::DiskFailed));
        rig.pass(5000);
        rig.flush();
        assert_eq!(rig.node.health(rig.now), Health::Failed);
    }

    rig.disk.set_unreadable(false);
    rig.pass(5000);
    rig.flush();
    assert_eq!(rig.node.health(rig.now), Health::Good);
    assert_eq!(saved.map(|write| rig.get(&write)), [Ok(()); 3]);
}

pub fn wait(rig: &mut Rig, seconds: u64) {
    for _ in 0..seconds {
        rig.flush();
        rig.pass(1000);
    }
}

#[test]
fn a_flush_that_stands_still_counts_as_failed_until_it_ends() {
    let mut rig = Rig::open(1 << 20);
    let saved = rig.put(0, 100);
    rig.order(NodeOrder::Witness(Mark { position: 9, ..rig.mark() }));
    let flush = rig.node.begin_flush(rig.now).unwrap();
    rig.pass(3000);
    assert_eq!((rig.node.health(rig.now), rig.get(&saved)), (Health::ReadOnly, Ok(())));
    flush.run(&rig.disk).unwrap();
    rig.node.finish_flush(rig.now, flush, true);
    assert_eq!(rig.node.health(rig.now), Health::Good);
}

#[test]
fn what_a_failed_flush_would_have_cleared_is_cleared_by_the_next() {
    let mut rig = Rig::open(1 << 20);
    let (released, kept) = (rig.put(0, 100), rig.put(1, 100));
    rig.order(NodeOrder::Release(Generations(vec![released.grant.generation])));
    rig.disk.set_failing(true);
    wait(&mut rig, 5);
    rig.disk.set_failing(false);
    wait(&mut rig, 10);
    rig.restart();
    assert_eq!((rig.report(), rig.get(&kept)), (vec![kept.grant.generation], Ok(())));
}

#[test]
fn a_power_cut_after_a_kill_in_mid_flush_leaves_a_recent_superblock() {
    let mut rig = Rig::open(1 << 20);
    let durable = rig.epoch;
    for _ in 0..2 {
        rig.epoch.0 += 1;
        rig.announce();
        rig.fence();
        rig.node.begin_flush(rig.now).unwrap().write(&rig.disk).unwrap();
        rig.node = Node::open(&rig.disk, config()).unwrap();
    }
    // Each superblock that is not yet durable is torn.
    let written = rig.disk.image();
    rig.disk.crash(|| false);
    for at in [0, 4096].into_iter().filter(|&at| rig.disk.image()[at..at + 512] != written[at..at + 512]) {
        rig.disk.write_at(at as u64 + 100, b"torn").unwrap();
    }
    assert!(audit(&rig.disk).unwrap().epoch >= Some(durable));
}

#[test]
fn either_superblock_alone_shows_what_a_witness_has_answered_for() {
    for (damaged, is_recovery) in [(0, false), (4096, false), (0, true), (4096, true)] {
        let mut rig = Rig::open(1 << 20);
        let (mark, recovery) = (Mark { position: 99, ..rig.mark() }, Recovery { number: 1, id: 7 });
        let is_answer = |it: &NodeMessage| {
            *it == NodeMessage::Witnessed(mark) || matches!(it, NodeMessage::Recovered { is_durable: true, .. })
        };
        loop {
            rig.order(if is_recovery { NodeOrder::Recover(recovery) } else { NodeOrder::Witness(mark) });
            if rig.sent().iter().any(is_answer) {
                break;
            }
            let flush = rig.node.begin_flush(rig.now).unwrap();
            flush.run(&rig.disk).unwrap();
            rig.node.finish_flush(rig.now, flush, true);
        }
        rig.disk.write_at(damaged, &[0; 512]).unwrap();
        rig.node = Node::open(&rig.disk, config()).unwrap();
        rig.announce();
        let shows_mark =
            rig.sent().iter().any(|it| matches!(it, NodeMessage::Mount(mount) if mount.seen == Some(mark)));
        assert!(if is_recovery { rig.node.recovery() == recovery } else { shows_mark }, "{damaged} {is_recovery}");
    }
}

proptest! {
    /// The model is the list of acknowledged writes that no later one has overlapped or released.
    #[test]
    fn no_crash_loses_an_acknowledged_write(
        steps in prop::collection::vec((0..6u8, 0..50u64, 1..30_000u64, any::<u64>()), 1..40),
    ) {
        let mut rig = Rig::open(256 << 10);
        let (mut saved, mut every): (Vec<Write>, Vec<Write>) = Default::default();
        for (action, block, size, mut luck) in steps {
            let write = rig.grant(block, size);
            saved.retain(|older| !older.grant.extents[0].overlaps(write.grant.extents[0]));
            every.push(write.clone());
            if action < 4 {
                rig.write(&write).unwrap();
                saved.push(write);
                if action == 0 {
                    rig.order(NodeOrder::Release(Generations(vec![saved.remove(0).grant.generation])));
                }
                continue;
            }
            rig.write_unsynced(&write).unwrap();
            rig.pass(5000);
            rig.order(NodeOrder::Alive { mark: kvkeep_protocol::mount::Mark { position: 9, ..rig.mark() }, oldest_grant: Default::default() });
            rig.node.begin_flush(rig.now).unwrap().write(&rig.disk).unwrap();
            rig.disk.crash(|| {
                luck = luck.rotate_left(1);
                luck & 1 == 1
            });
            rig.mount.0 %= 8;
            rig.epoch.0 -= 1;
            rig.restart();
        }
        let report = rig.report();
        for write in &saved {
            prop_assert!(report.contains(&write.grant.generation));
            prop_assert_eq!(rig.get(write), Ok(()));
        }
        for write in &every {
            let _right_bytes_or_a_miss = rig.get(write);
        }
    }
}
