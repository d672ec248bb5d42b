//! What returning disks and an operator's word may do to a log that was recovered or copied.

use kvkeep_consensus::MemoryFolder;
use kvkeep_protocol::{admin::*, control::*, mount::*, objects::*, *};

use crate::{
    seats::{LEASE_MS, start, stop},
    stage::*,
    witnesses::{problem, remove},
};

const RECOVER: AdminRequest = AdminRequest::Recover { nodes_lost: true };

/// Starts the master on this folder at a new address, and recovers it with the nodes that are up. Some die after the order.
fn recover(stage: &mut Stage, folder: MemoryFolder, dying: &[NamespaceId]) {
    stage.folder = folder;
    stage.configure = |it| it.consensus = kvkeep_consensus::Config::new("moved:1".into(), vec!["moved:1".into()]);
    stage.reopen();
    stage.pass_ms(500);
    let is_taken = (0..20).any(|_| {
        stage.pass_ms(200);
        for (id, node) in stage.nodes.clone() {
            stage.master.connected(node.link, Principal::Node);
            let leaderless = NodeMessage::Leaderless {
                latest: node.recovery,
                seen: node.mount.seen,
                is_copy: false,
                cluster: None,
                is_unstamped: false,
            };
            stage.send(node.link, ToMaster::Node(id, leaderless));
        }
        stage.admin(RECOVER) == AdminReply::Done
    });
    assert!(is_taken);
    stage.nodes.retain(|id, _| !dying.contains(id));
    stage.mount_once_it_leads();
    stage.pass_ms(LEASE_MS + 1000);
}

fn put_on(stage: &mut Stage, disk: u128, key: u128) {
    let avoid = (0..3).filter(|&other| other != disk).map(NamespaceId::from).collect();
    let reserve = Reserve { avoid, ..stage.wanted(key, SMALL) };
    assert_eq!(stage.save(CLIENT, &reserve)[0].namespace, disk.into());
}

fn back_up(stage: &Stage) -> MemoryFolder {
    MemoryFolder::with_files(stage.folder.files())
}

/// Of three witnesses, only the last has seen the put of key 9, and it is away at the recovery. Each holds its own number.
fn recovered_without_a_disk() -> (Stage, FakeNode) {
    let mut stage = Stage::with_nodes(3);
    (0..3).for_each(|disk| put_on(&mut stage, disk, disk));
    let (others, backup) = ([0, 1].map(|disk| (disk, stop(&mut stage, disk))), back_up(&stage));
    put_on(&mut stage, 2, 9);
    stage.pass_ms(400);
    let late = stop(&mut stage, 2);
    stage.nodes.extend(others.map(|(disk, node)| (disk.into(), node)));
    recover(&mut stage, backup, &[]);
    (stage, late)
}

/// B1788. The other witnesses may have been put back by snapshots, and the lost history may then hold removals.
#[test]
fn a_disk_that_a_recovery_went_on_without_raises_the_alarm() {
    let (mut stage, late) = recovered_without_a_disk();
    start(&mut stage, 2, late);
    assert_eq!((stage.node(2).refusal, stage.find(0)), (Some(MountRefusal::HistoryLost), Found::Miss));
}

#[test]
fn and_so_does_history_that_is_lost_after_the_recovery() {
    let (mut stage, _) = recovered_without_a_disk();
    let backup = back_up(&stage);
    remove(&mut stage, 0);
    stage.folder = backup;
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!((stage.node(0).refusal, stage.find(0)), (Some(MountRefusal::HistoryLost), Found::Miss));
}

/// The last of three witnesses alone has seen the put of key 9, and returns long after a restore. Key 0 has moved meanwhile.
fn alarmed_by_a_late_disk(mut stage: Stage, restore: impl Fn(&mut Stage, MemoryFolder)) -> Stage {
    (0..3).for_each(|disk| put_on(&mut stage, disk, disk));
    let (others, backup) = ([0, 1].map(|disk| (disk, stop(&mut stage, disk))), back_up(&stage));
    put_on(&mut stage, 2, 9);
    stage.pass_ms(400);
    let late = stop(&mut stage, 2);
    stage.nodes.extend(others.map(|(disk, node)| (disk.into(), node)));
    restore(&mut stage, backup);
    [(0, 10), (1, 11)].into_iter().for_each(|(disk, key)| put_on(&mut stage, disk, key));
    for on in [true, false] {
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on });
        stage.pass_ms(5000);
    }
    assert_eq!((stage.namespace(0).objects, stage.hits(0..2), stage.hits(10..12)), (0, 2, 2));
    stage.master.snapshot_now();
    stage.pass_ms(100);
    stage.restart();
    start(&mut stage, 2, late);
    stage.pass_ms(1000);
    assert_eq!((stage.node(2).refusal, stage.hits(0..12)), (Some(MountRefusal::HistoryLost), 0));
    stage
}

fn restore_in_place(stage: &mut Stage, backup: MemoryFolder) {
    stage.folder = backup;
    stage.configure = |config| config.consensus.is_copied = true;
    stage.restart();
    stage.configure = |_| {};
    stage.pass_ms(LEASE_MS + 1000);
}

/// K2.
#[test]
fn a_late_disk_costs_the_objects_from_before_the_restore_wherever_they_have_moved_and_no_others() {
    for restarts in [false, true] {
        let mut stage = alarmed_by_a_late_disk(Stage::with_nodes(3), restore_in_place);
        stage.hold_jobs = restarts;
        assert!((0..2).any(|_| stage.admin(RECOVER) == AdminReply::Done));
        if restarts {
            stage.master.snapshot_now();
            stage.pass_ms(100);
            (stage.hold_jobs, stage.held) = (false, Vec::new());
            stage.restart();
        }
        for _ in 0..200 {
            assert_eq!(stage.hits(0..10), 0);
            stage.pass_ms(10);
        }
        let status = stage.master.status();
        assert_eq!((stage.hits(10..12), status.objects, status.problems), (2, 2, Vec::new()));
        (0..3).for_each(|disk| put_on(&mut stage, disk, disk));
        assert_eq!(stage.hits(0..3), 3);
    }
}

/// Masters that were dropped may have run on, and at the first level a copy does not say how old its object is.
#[test]
fn but_all_where_nothing_shows_which_are_later() {
    let at_first_level = Stage::new(3, |config| config.release.level = Default::default());
    let moved = alarmed_by_a_late_disk(Stage::with_nodes(3), |stage, backup| recover(stage, backup, &[]));
    for mut stage in [moved, alarmed_by_a_late_disk(at_first_level, restore_in_place)] {
        assert!((0..2).any(|_| stage.admin(RECOVER) == AdminReply::Done));
        stage.pass_ms(2000);
        assert_eq!((stage.hits(0..12), stage.node(2).refusal), (0, None));
    }
}

#[test]
fn no_operator_can_vouch_for_a_copied_or_recovered_log_however_often_it_restarts() {
    for (is_recovered, restarts) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let mut stage = Stage::with_nodes(3);
        put_on(&mut stage, 0, 0);
        let (holder, backup) = (stop(&mut stage, 0), back_up(&stage));
        remove(&mut stage, 0);
        stage.nodes.insert(0.into(), holder);
        if is_recovered {
            recover(&mut stage, backup, &[1.into(), 2.into()]);
        } else {
            stage.nodes.retain(|&id, _| id == 0.into());
            stage.folder = backup;
            stage.configure = |config| config.consensus.is_copied = true;
            stage.restart();
            stage.configure = |_| {};
        }
        for _ in 0..restarts {
            stage.master.snapshot_now();
            stage.pass_ms(100);
            stage.restart();
        }
        stage.pass_ms(LEASE_MS);
        assert!(!problem(&stage, "history_unconfirmed").contains("--masters-are-current"));
        let vouch = Choice::MastersAreCurrent;
        for request in [AdminRequest::Resume(vouch), AdminRequest::ForgetAnd(1.into(), vouch)] {
            assert!(matches!(stage.admin(request), AdminReply::Refused(why) if why.contains("--drop-hidden")));
        }
        assert_eq!(stage.find(0), Found::Hidden);
        assert_eq!(stage.admin(AdminRequest::Resume(Choice::DropHidden)), AdminReply::Done);
        stage.pass_ms(1000);
        assert_eq!(stage.find(0), Found::Miss);
    }
}

#[test]
fn an_operator_can_vouch_again_once_the_witnesses_have() {
    let (mut stage, _) = recovered_without_a_disk();
    stop(&mut stage, 1);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.admin(AdminRequest::Resume(Choice::MastersAreCurrent)), AdminReply::Done);
    assert_eq!(stage.hits(0..1), 1);
}

#[test]
fn the_masters_resume_a_drain_after_emptying_the_cache_and_only_once() {
    let mut stage = Stage::with_nodes(3);
    stage.put(0);
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
    let backup = back_up(&stage);
    remove(&mut stage, 0);
    recover(&mut stage, backup, &[]);
    assert!((0..2).any(|_| stage.admin(RECOVER) == AdminReply::Done));
    stage.pass_ms(2000);
    assert!(stage.master.status().epoch > Epoch(1000));
    assert_eq!([0, 1, 2].map(|disk| stage.namespace(disk).draining), [false, false, true]);
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: false });
    stage.restart();
    stage.pass_ms(2000);
    assert!(!stage.namespace(2).draining);
}

#[test]
fn with_a_master_away_a_put_waits_for_the_only_witness_to_restart_but_not_for_ever() {
    let mut stage = Stage::with_nodes(1);
    assert_eq!(stage.admin(AdminRequest::AddMaster("away:1".into())), AdminReply::Done);
    stage.node(0).beating = false;
    let put = stage.wanted(1, SMALL);
    for (wait_ms, answer) in [(6000, Reserved::Later), (7000, Reserved::Unwitnessed)] {
        stage.pass_ms(wait_ms);
        assert_eq!(stage.reserve(CLIENT, &put), answer);
    }
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    stage.pass_ms(1000);
    stage.put(1);
    assert_eq!(stage.hits(1..2), 1);
}
