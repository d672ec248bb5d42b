//! What the witnesses cost when disks leave, hang or are forgotten.

use std::time::Duration;

use kvkeep_consensus::MemoryFolder;
use kvkeep_protocol::{admin::*, control::*, mount::*, objects::*, *};

use crate::{
    stage::*,
    witnesses::{add_witness, holder, problem, remove, seated},
};

pub const LEASE_MS: u64 = 10_500;

pub fn stop(stage: &mut Stage, disk: u128) -> FakeNode {
    let node = stage.nodes.remove(&disk.into()).unwrap();
    stage.master.closed(node.link);
    stage.pass_ms(100);
    node
}

pub fn start(stage: &mut Stage, disk: u128, node: FakeNode) {
    stage.nodes.insert(disk.into(), node);
    stage.restart_node(disk.into());
    stage.pass_ms(100);
}

fn lend(stage: &mut Stage, disk: u128) {
    stage.lent.push(disk.into());
    stage.add_node(disk.into());
    stage.pass_ms(100);
}

fn with_a_witness() -> Stage {
    let mut stage = Stage::with_nodes(0);
    add_witness(&mut stage);
    stage
}

/// The masters have restarted on folders that name too few witnesses, so nothing but a new cluster helps.
#[track_caller]
fn assert_is_lost(stage: &mut Stage) {
    assert!(problem(stage, "cluster_lost").contains(MAKE_A_NEW_CLUSTER));
    for choice in [Choice::MastersAreCurrent, Choice::DropHidden] {
        assert!(
            matches!(stage.admin(AdminRequest::Resume(choice)), AdminReply::Refused(why) if why.contains(MAKE_A_NEW_CLUSTER))
        );
    }
    stage.add_node(50.into());
    stage.pass_ms(2 * LEASE_MS);
    assert_eq!((reserved(stage, 50), stage.hits(0..4)), (Reserved::Unwitnessed, 0));
    assert!(!seated(stage).contains(&50));
}

fn put_on(stage: &mut Stage, disk: u128, key: u128) {
    let reserve = Reserve { own_disk: Some(disk.into()), ..stage.wanted(key, SMALL) };
    assert_eq!(stage.save(CLIENT, &reserve)[0].namespace, disk.into());
}

fn put_copies(stage: &mut Stage, key: u128, copies: u8) {
    let reserve = Reserve { copies, ..stage.wanted(key, SMALL) };
    stage.save(CLIENT, &reserve);
}

fn removed(stage: &mut Stage, key: u128) -> Option<Reply> {
    let id = remove(stage, key);
    stage.reply(id)
}

const DONE: Option<Reply> = Some(Reply::Removed(Removed::Done));
const UNWITNESSED: Option<Reply> = Some(Reply::Removed(Removed::Unwitnessed));

/// Heartbeats of a drive that takes no writes, for longer than a lease.
fn hang(stage: &mut Stage, disks: &[u128]) {
    disks.iter().for_each(|&disk| (stage.node(disk).beating, stage.node(disk).witnesses) = (false, false));
    for _ in 0..LEASE_MS / 200 {
        for &disk in disks {
            let (link, beat) = (stage.node(disk).link, NodeMessage::Heartbeat(Health::ReadOnly, Load::default()));
            stage.send(link, ToMaster::Node(disk.into(), beat));
        }
        stage.pass_ms(200);
    }
}

/// Keys 0 to 3 have a copy on each of two nodes. The masters have restarted, and wait for node 1.
fn with_a_stalled_roll_call(configure: fn(&mut kvkeep_master::Config)) -> (Stage, FakeNode) {
    let mut stage = Stage::new(2, configure);
    (0..4).for_each(|key| put_copies(&mut stage, key, 2));
    let away = stop(&mut stage, 1);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.find(0), Found::Hidden);
    (stage, away)
}

#[test]
fn an_older_copy_that_is_refused_does_not_speak_for_its_witness() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.add_node(1.into());
    let mut copy = stage.node(1).mount.clone();
    (copy.instance, copy.disk.address, copy.disk.host) = (u128::MAX.into(), "other:1".into(), "other".into());
    put_copies(&mut stage, 1, 2);
    let backup = stage.folder.files();
    let holder = stop(&mut stage, 0);
    assert_eq!(removed(&mut stage, 1), DONE);
    let witness = stop(&mut stage, 1);

    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    start(&mut stage, 0, holder);
    stage.master.connected(ConnectionId(3), Principal::Node);
    stage.send(ConnectionId(3), ToMaster::Node(1.into(), NodeMessage::Mount(copy)));
    stage.pass_ms(LEASE_MS);
    assert!(stage.unobeyed.contains(&(1.into(), NodeOrder::Refused(MountRefusal::OlderCopy))));
    assert_eq!(stage.find(1), Found::Hidden);
    start(&mut stage, 1, witness);
    assert_eq!(stage.node(1).refusal, Some(MountRefusal::HistoryLost));
}

#[test]
fn after_a_slow_shutdown_any_one_host_may_stay_dead() {
    for (hosts, disks_each) in [(3, 1), (5, 1), (3, 2)] {
        for dead in 0..hosts {
            let mut stage = Stage::with_nodes(hosts * disks_each);
            for disk in 0..hosts * disks_each {
                stage.node(disk).mount.disk.host = format!("host-{}", disk / disks_each);
                stage.restart_node(disk.into());
            }
            (0..9).for_each(|key| put_copies(&mut stage, key, 2));
            let mut stopped = Vec::new();
            for disk in 0..hosts * disks_each {
                stopped.push((disk, stop(&mut stage, disk)));
                stage.pass_ms(LEASE_MS);
            }
            stage.restart();
            stopped.retain(|(disk, _)| disk / disks_each != dead);
            stopped.into_iter().for_each(|(disk, node)| start(&mut stage, disk, node));
            stage.pass_ms(LEASE_MS);
            assert_eq!(stage.hits(0..9), 9, "host {dead} of {hosts}, with {disks_each} disks each");
        }
    }
}

#[test]
fn a_draining_node_does_not_leave_its_seat_to_one_that_is_away() {
    for away_ms in [0, LEASE_MS] {
        let mut stage = Stage::with_nodes(3);
        (0..4).for_each(|key| put_copies(&mut stage, key, 3));
        stop(&mut stage, 0);
        stage.pass_ms(away_ms);
        stage.admin(AdminRequest::Drain { namespace: 1.into(), on: true });
        stage.pass_ms(LEASE_MS);
        stage.restart();
        stage.pass_ms(LEASE_MS);
        assert_eq!(stage.hits(0..4), 4);
    }
}

#[test]
fn no_operator_can_vouch_for_what_a_dead_witness_hides() {
    let (mut stage, _) = with_a_stalled_roll_call(|_| {});
    let vouch = Choice::MastersAreCurrent;
    for request in [AdminRequest::ForgetAnd(1.into(), vouch), AdminRequest::Resume(vouch)] {
        assert!(matches!(stage.admin(request), AdminReply::Refused(_)));
    }
    stage.pass_ms(1000);
    assert_eq!((stage.find(0), seated(&stage)), (Found::Hidden, vec![0, 1]));
    assert!(problem(&stage, "history_unconfirmed").contains("--drop-hidden"));
}

#[test]
fn forgetting_a_witness_after_a_purge_drops_only_what_is_hidden() {
    let (mut stage, _) = with_a_stalled_roll_call(|_| {});
    stage.put(4);
    assert_eq!(stage.admin(AdminRequest::Purge(TenantId::of("other"))), AdminReply::Done);
    stage.put(5);
    assert_eq!(stage.admin(AdminRequest::ForgetAnd(1.into(), Choice::DropHidden)), AdminReply::Done);
    stage.pass_ms(1000);
    assert_eq!((stage.find(0), stage.hits(4..6), stage.master.catalog().records()), (Found::Miss, 2, 2));
}

#[test]
fn a_restart_while_hidden_objects_are_being_dropped_brings_none_back() {
    let (mut stage, _) = with_a_stalled_roll_call(|_| {});
    stage.hold_jobs = true;
    stage.send(OPERATOR, ToMaster::Admin(RequestId(0), AdminRequest::ForgetAnd(1.into(), Choice::DropHidden)));
    stage.pass_ms(1000);
    assert_eq!(stage.find(0), Found::Hidden);
    stage.held.clear();
    stage.hold_jobs = false;
    stage.restart();
    stage.pass_ms(1000);
    assert_eq!((stage.master.catalog().records(), stage.master.status().problems), (0, vec![]));
}

#[test]
fn the_retention_spares_a_witness_that_a_roll_call_awaits() {
    let (mut stage, away) = with_a_stalled_roll_call(|config| config.retention = Duration::from_secs(5));
    stage.pass_ms(30_000);
    start(&mut stage, 1, away);
    assert_eq!(stage.hits(0..4), 4);
}

#[test]
fn a_witness_that_was_forgotten_before_a_restart_is_not_awaited() {
    let mut stage = Stage::with_nodes(2);
    (0..4).for_each(|key| put_copies(&mut stage, key, 2));
    let good = stop(&mut stage, 0);
    stop(&mut stage, 1);
    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.find(0), Found::Hidden);
    start(&mut stage, 0, good);
    assert_eq!(stage.hits(0..4), 4);
}

#[test]
fn hidden_objects_are_not_copied_until_they_are_back_in_sight() {
    let (mut stage, away) = with_a_stalled_roll_call(|_| {});
    stage.add_node(2.into());
    let position = stage.master.catalog().mark().position;
    stage.pass_ms(20_000);
    assert_eq!(stage.master.catalog().mark().position, position, "no copy was offered to the log");
    assert!(problem(&stage, "copies_stuck").contains("witnesses"));

    start(&mut stage, 1, away);
    stop(&mut stage, 1);
    stage.pass_ms(2 * LEASE_MS);
    assert_eq!(stage.node(2).copies.len(), 4);
}

#[test]
fn a_hung_drive_gives_up_its_seat_as_a_dead_one_does() {
    let mut stage = Stage::with_nodes(5);
    hang(&mut stage, &[0]);
    assert_eq!(seated(&stage), [1, 2, 3, 4]);
    stage.put(0);
    (1..3).for_each(|disk| _ = stop(&mut stage, disk));
    let id = stage.post(CLIENT, Request::Remove { key: 0.into(), object: Some(holder(&stage, 0)) });
    stage.pass_ms(200);
    assert_eq!(stage.reply(id), DONE);
}

#[test]
fn status_and_puts_say_when_a_hung_drive_and_a_dead_node_leave_too_few_witnesses() {
    let mut stage = Stage::with_nodes(3);
    put_copies(&mut stage, 0, 3);
    stop(&mut stage, 1);
    hang(&mut stage, &[0]);
    let named = problem(&stage, "witnesses_missing");
    assert!([0, 1].iter().all(|&disk| named.contains(&NamespaceId::from(disk).to_string())), "{named}");
    assert_eq!(removed(&mut stage, 0), UNWITNESSED);
    let again = stage.wanted(0, SMALL);
    assert_eq!(stage.reserve(CLIENT, &again), Reserved::Unwitnessed);

    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    stage.pass_ms(200);
    stage.put(0);
}

#[test]
fn the_seats_do_not_stay_with_the_nodes_that_started_first() {
    let mut stage = Stage::with_nodes(0);
    (0..14).rev().for_each(|node| stage.add_node(node.into()));
    stage.pass_ms(200);
    assert_eq!(seated(&stage), Vec::from_iter(0..7));
}

fn add_dedicated_witness(stage: &mut Stage, disk: u128, host: &str) {
    stage.add_node(disk.into());
    (stage.node(disk).mount.disk.write_budget, stage.node(disk).mount.disk.host) = (Some(0), host.into());
    stage.restart_node(disk.into());
    stage.pass_ms(200);
}

#[test]
fn three_dedicated_witnesses_take_all_the_seats_so_every_node_may_lose_its_drive_in_a_power_cut() {
    let mut stage = Stage::with_nodes(9);
    [(100, "a"), (101, "b")].into_iter().for_each(|(disk, host)| add_dedicated_witness(&mut stage, disk, host));
    assert_eq!(stage.master.status().settled_seats, 7);
    add_dedicated_witness(&mut stage, 102, "c");
    assert_eq!((seated(&stage), stage.master.status().settled_seats), (vec![100, 101, 102], 3));
    // One that is away keeps its seat, or the nodes would hold most of them again.
    stop(&mut stage, 102);
    stage.pass_ms(LEASE_MS);
    assert_eq!(seated(&stage), [100, 101, 102]);

    stage.put(0);
    stage.nodes.retain(|&disk, _| disk >= 100.into());
    stage.restart();
    stage.add_node(20.into());
    stage.pass_ms(LEASE_MS);
    stage.put(0);
    assert_eq!(removed(&mut stage, 0), DONE);
}

#[test]
fn dedicated_witnesses_on_fewer_hosts_than_the_nodes_do_not() {
    let mut stage = Stage::with_nodes(3);
    (100..103).for_each(|disk| add_dedicated_witness(&mut stage, disk, "one"));
    assert_eq!(seated(&stage), [0, 1, 2, 100]);
}

#[test]
fn a_lender_that_saved_nothing_before_the_first_node_leaves_no_trace() {
    let mut stage = Stage::with_nodes(0);
    lend(&mut stage, 9);
    stop(&mut stage, 9);
    stage.add_node(0.into());
    (0..2).for_each(|key| _ = stage.put(key));
    assert_eq!(removed(&mut stage, 0), DONE);
    stage.restart();
    stage.pass_ms(200);
    assert_eq!(stage.hits(0..2), 1);
}

#[test]
fn lenders_may_be_replaced_one_at_a_time_however_quickly() {
    for gap_ms in [0, LEASE_MS] {
        let mut stage = with_a_witness();
        (0..2).for_each(|disk| lend(&mut stage, disk));
        put_on(&mut stage, 0, 0);
        for disk in 0..4 {
            stop(&mut stage, disk);
            stage.pass_ms(gap_ms);
            lend(&mut stage, disk + 2);
        }
        put_on(&mut stage, 5, 0);
        put_on(&mut stage, 5, 1);
        assert_eq!(removed(&mut stage, 1), DONE);
        stage.restart();
        stage.pass_ms(LEASE_MS);
        assert_eq!(stage.hits(0..2), 1);
    }
}

#[test]
fn a_withheld_value_fails_alone_and_its_gets_do_not_wait_for_dormant_witnesses() {
    let mut stage = Stage::with_nodes(3);
    stage.put(0);
    (0..3).for_each(|disk| stage.node(disk).witnesses = false);
    remove(&mut stage, 0);
    let mut written = Vec::new();
    for key in 0..2 {
        let reserve = Reserve { avoid: vec![1.into(), 2.into()], ..stage.wanted(key, SMALL) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &reserve) else { panic!() };
        written.push(Written::new(reserve.objects[0].identity, &grants[0]));
    }
    let commit = stage.post(CLIENT, Request::Commit(written));
    (1..3).for_each(|disk| _ = stop(&mut stage, disk));
    assert_eq!(stage.reply(commit), Some(Reply::Committed(vec![Committed::Unwitnessed, Committed::Saved])));
    stage.pass_ms(LEASE_MS);
    assert_eq!((stage.find(0), stage.hits(1..2)), (Found::Hidden, 1));
}

#[test]
fn a_backup_from_while_every_witness_was_forgotten_brings_no_value_back() {
    let (mut stage, lender) = with_every_witness_forgotten();
    let backup = stage.folder.files();
    stage.add_node(1.into());
    stage.pass_ms(200);
    assert_eq!(remove_hidden(&mut stage, 0), DONE);

    stop(&mut stage, 1);
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    start(&mut stage, 9, lender);
    stage.add_node(2.into());
    stage.pass_ms(2 * LEASE_MS);
    assert_eq!((stage.find(0), stage.node(9).refusal), (Found::Hidden, None));
    assert_is_lost(&mut stage);
}

/// Key 0 is on lent disk 9, which is away. Disk 0 was the only witness.
fn with_every_witness_forgotten() -> (Stage, FakeNode) {
    let mut stage = Stage::with_nodes(0);
    stage.add_node(0.into());
    lend(&mut stage, 9);
    put_on(&mut stage, 9, 0);
    let lender = stop(&mut stage, 9);
    stage.pass_ms(LEASE_MS);
    stop(&mut stage, 0);
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    (stage, lender)
}

#[test]
fn lenders_take_no_put_until_a_witness_runs() {
    let mut stage = Stage::with_nodes(0);
    lend(&mut stage, 9);
    let wanted = Reserve { own_disk: Some(9.into()), ..stage.wanted(0, SMALL) };
    assert_eq!((stage.reserve(CLIENT, &wanted), seated(&stage)), (Reserved::Unwitnessed, vec![]));
    assert!(problem(&stage, "witnesses_missing").contains("--witness"));
    stage.add_node(0.into());
    put_on(&mut stage, 9, 0);
    assert_eq!((stage.hits(0..1), seated(&stage), stage.master.status().problems), (1, vec![0], vec![]));
}

#[test]
fn after_lenders_stop_slowly_the_last_may_stay_away() {
    let mut stage = with_a_witness();
    (0..5).for_each(|disk| lend(&mut stage, disk));
    (0..4).for_each(|disk| put_on(&mut stage, disk, disk));
    let mut stopped = Vec::new();
    for disk in 0..5 {
        stopped.push((disk, stop(&mut stage, disk)));
        stage.pass_ms(LEASE_MS);
    }
    stopped.into_iter().take(4).for_each(|(disk, lender)| start(&mut stage, disk, lender));
    assert_eq!(removed(&mut stage, 3), DONE);
    stage.restart();
    stage.pass_ms(200);
    assert_eq!(stage.admin(AdminRequest::Forget(4.into())), AdminReply::Done);
    assert_eq!((stage.hits(0..4), seated(&stage)), (3, vec![100]));
}

#[test]
fn an_older_folder_takes_no_put_until_its_witnesses_know() {
    for has_records in [false, true] {
        let mut stage = Stage::with_nodes(0);
        stage.add_node(0.into());
        (1..=has_records.into()).for_each(|key| _ = stage.put(key));
        let older = stage.folder.files();
        stage.put(0);
        let (newer, first) = (stage.folder.files(), stop(&mut stage, 0));

        stage.folder = MemoryFolder::with_files(older);
        stage.restart();
        stage.add_node(1.into());
        stage.pass_ms(200);
        let again = stage.wanted(0, SMALL);
        assert_eq!(stage.reserve(CLIENT, &again), Reserved::Later);
        for _ in 0..2 {
            stage.pass_ms(LEASE_MS);
            assert_eq!(stage.reserve(CLIENT, &again), Reserved::Unwitnessed);
            assert!(problem(&stage, "witnesses_missing").contains("all puts"));
            stage.master.snapshot_now();
            stage.restart();
        }

        stop(&mut stage, 1);
        stage.folder = MemoryFolder::with_files(newer);
        stage.restart();
        start(&mut stage, 0, first);
        assert_eq!(stage.hits(0..1), 1);
    }
}

#[test]
fn after_a_restart_only_the_missing_witness_itself_lets_puts_go_on() {
    let mut stage = Stage::with_nodes(0);
    stage.add_node(0.into());
    stage.put(0);
    let old = stop(&mut stage, 0);
    stage.restart();
    // An empty file in its very place.
    stage.add_node(1.into());
    stage.node(1).mount.disk = old.mount.disk.clone();
    stage.restart_node(1.into());
    stage.pass_ms(LEASE_MS);
    for request in [
        AdminRequest::Forget(0.into()),
        AdminRequest::ForgetAnd(0.into(), Choice::DropHidden),
        AdminRequest::Resume(Choice::DropHidden),
    ] {
        assert!(matches!(stage.admin(request), AdminReply::Refused(why) if why.contains(MAKE_A_NEW_CLUSTER)));
    }
    assert_eq!((reserved(&mut stage, 1), seated(&stage)), (Reserved::Unwitnessed, vec![0]));
    assert!(problem(&stage, "witnesses_missing").contains(MAKE_A_NEW_CLUSTER));

    stop(&mut stage, 1);
    start(&mut stage, 0, old);
    stage.put(1);
    assert_eq!(stage.hits(0..2), 2);
}

#[test]
fn a_lender_that_saved_nothing_and_left_does_not_hold_up_puts_after_a_restart() {
    let mut stage = with_a_witness();
    lend(&mut stage, 9);
    stop(&mut stage, 9);
    stage.pass_ms(LEASE_MS);
    stage.restart();
    lend(&mut stage, 8);
    put_on(&mut stage, 8, 0);
    assert_eq!(removed(&mut stage, 0), DONE);
}

#[test]
fn a_witness_that_was_forgotten_and_returns_has_no_seat_until_the_other_agrees() {
    let mut stage = Stage::with_nodes(2);
    put_copies(&mut stage, 0, 2);
    let (kept, forgotten) = (stop(&mut stage, 0), stop(&mut stage, 1));
    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    let backup = stage.folder.files();
    start(&mut stage, 1, forgotten);
    stage.pass_ms(LEASE_MS);
    stage.put(1);
    assert_eq!(removed(&mut stage, 1), UNWITNESSED);
    assert!(problem(&stage, "witnesses_missing").contains(&NamespaceId::from(0).to_string()));
    start(&mut stage, 0, kept);
    assert_eq!((removed(&mut stage, 0), seated(&stage)), (DONE, vec![0, 1]));

    stop(&mut stage, 1);
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!((stage.find(0), stage.node(0).refusal), (Found::Miss, Some(MountRefusal::HistoryLost)));
}

#[test]
fn a_backup_from_after_a_forget_serves_nothing_that_the_forgotten_witness_alone_saw_removed() {
    let mut stage = Stage::with_nodes(2);
    put_copies(&mut stage, 0, 2);
    let object = Some(holder(&stage, 0));
    let (kept, forgotten) = (stop(&mut stage, 0), stop(&mut stage, 1));
    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    let backup = stage.folder.files();
    start(&mut stage, 1, forgotten);
    stage.pass_ms(LEASE_MS);
    let answer = stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object });

    stop(&mut stage, 1);
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    start(&mut stage, 0, kept);
    stage.pass_ms(LEASE_MS);
    assert_eq!(
        (answer, stage.hits(0..1)),
        (UNWITNESSED, 1),
        "the backup serves it, so no client may be told that it is gone"
    );
}

#[test]
fn while_one_node_of_three_drains_another_may_stay_dead() {
    for is_stopped_first in [false, true] {
        let mut stage = Stage::with_nodes(3);
        (0..4).for_each(|key| put_copies(&mut stage, key, 3));
        stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
        stage.pass_ms(1000);
        let draining = stop(&mut stage, 2);
        stage.pass_ms(if is_stopped_first { LEASE_MS } else { 0 });
        stop(&mut stage, 0);
        stage.restart();
        start(&mut stage, 2, draining);
        stage.pass_ms(LEASE_MS);
        assert_eq!(stage.hits(0..4), 4);
    }
}

#[test]
fn a_node_that_is_drained_and_stopped_gives_up_its_seat() {
    let mut stage = Stage::with_nodes(3);
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
    stage.pass_ms(1000);
    assert_eq!(seated(&stage), [0, 1, 2]);
    stop(&mut stage, 2);
    stage.pass_ms(1000);
    assert_eq!(seated(&stage), [0, 1]);
}

#[test]
fn two_nodes_of_three_that_are_drained_may_stop_together() {
    let mut stage = Stage::with_nodes(3);
    (0..9).for_each(|key| _ = stage.put(key));
    (1..3).for_each(|disk| _ = stage.admin(AdminRequest::Drain { namespace: disk.into(), on: true }));
    stage.pass_ms(2000);
    (1..3).for_each(|disk| _ = stage.nodes.remove(&disk.into()));
    stage.pass_ms(2000);
    assert_eq!(removed(&mut stage, 0), DONE);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.hits(0..9), 8);
}

#[test]
fn a_draining_node_of_two_keeps_its_seat_while_it_holds_objects() {
    for disks in [2, 4] {
        let mut stage = Stage::with_nodes(disks);
        for disk in 1..disks {
            stage.node(disk).mount.disk.host = "other".into();
            stage.restart_node(disk.into());
        }
        put_copies(&mut stage, 0, 2);
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(2000);
        (1..disks).for_each(|disk| _ = stop(&mut stage, disk));
        assert_eq!(removed(&mut stage, 0), DONE, "{disks} disks");
    }
}

#[test]
fn while_one_lender_of_three_is_drained_another_may_stay_dead() {
    let mut stage = with_a_witness();
    (0..3).for_each(|disk| lend(&mut stage, disk));
    put_on(&mut stage, 0, 0);
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
    stage.pass_ms(2000);
    stage.nodes.remove(&1.into());
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.hits(0..1), 1);
}

/// One node has disks 0 and 1. Key 0 is on the first.
fn with_two_drives() -> Stage {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.add_node(1.into());
    (stage.node(1).mount.disk, stage.node(1).mount.path) = (stage.node(0).mount.disk.clone(), "second".into());
    stage.restart_node(1.into());
    stage.pass_ms(200);
    stage
}

#[test]
fn a_sole_nodes_drive_that_is_dead_after_a_reboot_does_not_end_the_cluster() {
    let mut stage = with_two_drives();
    stage.nodes.remove(&1.into());
    stage.restart();
    stage.pass_ms(LEASE_MS);
    stage.put(1);
    assert!(problem(&stage, "history_unconfirmed").contains(&NamespaceId::from(1).to_string()));
    assert_eq!(stage.admin(AdminRequest::ForgetAnd(1.into(), Choice::DropHidden)), AdminReply::Done);
    stage.pass_ms(1000);
    assert_eq!((stage.find(0), removed(&mut stage, 1), seated(&stage)), (Found::Miss, DONE, vec![0]));
}

#[test]
fn neither_of_a_sole_nodes_two_drives_unseats_the_other_alone() {
    let mut stage = with_two_drives();
    stop(&mut stage, 1);
    stage.add_node(2.into());
    stage.pass_ms(LEASE_MS);
    assert_eq!((removed(&mut stage, 0), seated(&stage)), (DONE, vec![0, 1]));
}

#[test]
fn the_keys_of_a_forgotten_last_node_do_not_wait_for_a_lender_that_has_left() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    lend(&mut stage, 9);
    put_on(&mut stage, 9, 1);
    [9, 0].into_iter().for_each(|disk| _ = stop(&mut stage, disk));
    stage.hold_jobs = true;
    stage.send(OPERATOR, ToMaster::Admin(RequestId(0), AdminRequest::Forget(0.into())));
    stage.pass_ms(1000);
    stage.release_jobs();
    stage.pass_ms(LEASE_MS);
    stage.add_node(1.into());
    stage.pass_ms(200);
    stage.put(0);
    stage.put(1);
    assert_eq!(stage.hits(0..2), 2);
}

#[test]
fn a_fleet_of_lenders_may_shrink_to_one_and_grow_again() {
    let mut stage = with_a_witness();
    (0..3).for_each(|disk| lend(&mut stage, disk));
    put_on(&mut stage, 2, 0);
    for disk in 0..3 {
        (3..6).filter(|_| disk == 2).for_each(|disk| lend(&mut stage, disk));
        stop(&mut stage, disk);
        stage.pass_ms(LEASE_MS);
    }
    (1..3).for_each(|key| put_on(&mut stage, 3, key));
    assert_eq!(removed(&mut stage, 1), DONE);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.hits(1..3), 1);
}

#[test]
fn new_nodes_do_not_depend_on_a_dead_one_that_had_no_seat() {
    let mut stage = Stage::with_nodes(4);
    put_copies(&mut stage, 0, 4);
    stop(&mut stage, 3);
    stage.pass_ms(LEASE_MS);
    (0..3).for_each(|disk| _ = stop(&mut stage, disk));
    (0..3).for_each(|disk| assert_eq!(stage.admin(AdminRequest::Forget(disk.into())), AdminReply::Done));
    (4..7).for_each(|disk| stage.add_node(disk.into()));
    stage.pass_ms(200);
    (1..3).for_each(|key| _ = stage.put(key));
    assert_eq!(removed(&mut stage, 1), DONE);
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.hits(1..3), 1);
}

/// Keys 0 to 2 are on all four nodes. Node 3 has lost its seat, and the other three have been forgotten.
fn with_only_a_spare_left(configure: fn(&mut kvkeep_master::Config)) -> (Stage, FakeNode) {
    let mut stage = Stage::new(4, configure);
    (0..3).for_each(|key| put_copies(&mut stage, key, 4));
    let spare = stop(&mut stage, 3);
    stage.pass_ms(LEASE_MS);
    (0..3).for_each(|disk| _ = stop(&mut stage, disk));
    (0..3).for_each(|disk| assert_eq!(stage.admin(AdminRequest::Forget(disk.into())), AdminReply::Done));
    (stage, spare)
}

fn remove_hidden(stage: &mut Stage, key: u128) -> Option<Reply> {
    let id = stage.post(CLIENT, Request::Remove { key: key.into(), object: Some(holder(stage, key)) });
    stage.pass_ms(200);
    stage.reply(id)
}

fn reserved(stage: &mut Stage, key: u128) -> Reserved {
    let wanted = stage.wanted(key, SMALL);
    stage.reserve(CLIENT, &wanted)
}

#[test]
fn a_restart_with_every_witness_forgotten_ends_the_cluster() {
    let (mut stage, spare) = with_only_a_spare_left(|_| ());
    stage.restart();
    stage.pass_ms(2 * LEASE_MS);
    start(&mut stage, 3, spare);
    assert_eq!(stage.find(0), Found::Hidden);
    assert_is_lost(&mut stage);
}

/// B163.
#[test]
fn masters_that_restart_before_any_witness_sits_seat_none() {
    let mut stage = Stage::with_nodes(0);
    assert_eq!(stage.master.status().settled_seats, 0);
    stage.restart();
    assert_is_lost(&mut stage);
}

#[test]
fn the_retention_forgets_an_empty_disk_when_every_seat_is_vacant() {
    let mut stage = Stage::new(4, |config| config.retention = Duration::from_secs(60));
    stop(&mut stage, 3);
    stage.pass_ms(LEASE_MS);
    (0..3).for_each(|disk| _ = stop(&mut stage, disk));
    (0..3).for_each(|disk| assert_eq!(stage.admin(AdminRequest::Forget(disk.into())), AdminReply::Done));
    stage.pass_ms(LEASE_MS);
    assert_eq!(seated(&stage), []);
    stage.pass_ms(120_000);
    assert_eq!(stage.master.catalog().namespaces().count(), 0);
}

#[test]
fn a_backup_with_a_vacant_seat_brings_no_value_back() {
    let mut stage = Stage::with_nodes(4);
    put_copies(&mut stage, 0, 4);
    let spare = stop(&mut stage, 3);
    stage.pass_ms(LEASE_MS);
    (0..3).for_each(|disk| _ = stop(&mut stage, disk));
    (0..2).for_each(|disk| assert_eq!(stage.admin(AdminRequest::Forget(disk.into())), AdminReply::Done));
    stage.hold_jobs = true;
    stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Forget(2.into())));
    stage.pass_ms(200);
    let backup = stage.folder.files();
    stage.add_node(4.into());
    stage.pass_ms(200);
    stage.release_jobs();
    stage.pass_ms(200);
    assert_eq!(remove_hidden(&mut stage, 0), DONE);

    stop(&mut stage, 4);
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    start(&mut stage, 3, spare);
    stage.pass_ms(2 * LEASE_MS);
    assert_eq!(stage.find(0), Found::Hidden);
    assert_is_lost(&mut stage);
}

#[test]
fn a_disk_that_is_away_when_new_witnesses_sit_holds_up_nothing() {
    let (mut stage, spare) = with_only_a_spare_left(|_| ());
    stage.add_node(4.into());
    stage.pass_ms(200);
    assert_eq!(remove_hidden(&mut stage, 0), DONE);
    stage.put(1);
    assert_eq!(stage.admin(AdminRequest::Purge(TenantId::of("other"))), AdminReply::Done);
    stage.restart();
    start(&mut stage, 3, spare);
    // Key 2 asked for more copies than there are hosts left.
    let problems = Vec::from_iter(stage.master.status().problems.into_iter().map(|it| it.kind));
    assert_eq!((stage.find(0), stage.hits(1..3), problems), (Found::Miss, 2, vec!["copies_short".into()]));
}

#[test]
fn hidden_objects_are_dropped_at_once_or_the_order_is_refused() {
    for is_late in [false, true] {
        let mut stage = Stage::with_nodes(3);
        put_copies(&mut stage, 1, 3);
        stop(&mut stage, 2);
        stage.restart();
        stage.pass_ms(if is_late { LEASE_MS } else { 1000 });
        let reply = stage.admin(AdminRequest::Resume(Choice::DropHidden));
        assert!(if is_late { matches!(reply, AdminReply::Refused(_)) } else { reply == AdminReply::Done }, "{reply:?}");
        stage.pass_ms(LEASE_MS);
        assert_eq!(stage.hits(1..2), usize::from(is_late));
    }
}

#[test]
fn a_purge_that_is_repeated_takes_nothing_that_was_saved_since() {
    let mut stage = Stage::with_nodes(1);
    stage.put(1);
    for key in [2, 3] {
        let AdminReply::Ticket(ticket) = stage.admin(AdminRequest::TakeTicket) else { panic!() };
        let purge = AdminRequest::PurgeOnce(tenant(), ticket);
        assert_eq!(stage.admin(purge.clone()), AdminReply::Done);
        stage.put(key);
        for _ in 0..2 {
            assert_eq!(stage.admin(purge.clone()), AdminReply::Done);
            assert_eq!((stage.hits(1..key), stage.hits(key..key + 1)), (0, 1));
            stage.restart();
            stage.pass_ms(1000);
        }
    }
}

/// Another tenant has an object on the node. Disk 7 is lent, and has seen lost history. Disk 8 is lent too.
fn with_a_lender_ahead() -> (Stage, ConnectionId) {
    let (mut stage, other) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(other, Principal::Tenant(TenantId::of("other")));
    let reserve = stage.wanted(1, SMALL);
    stage.save(other, &reserve);
    [7, 8].into_iter().for_each(|disk| lend(&mut stage, disk));
    let lost = stage.master.catalog().sign(Mark { epoch: Epoch(7), position: 100, nonce: 7, signature: 0 });
    stage.node(7).mount.seen = Some(lost);
    stage.connect(7.into());
    assert!(problem(&stage, "history_lost").contains("lent"));
    (stage, other)
}

#[test]
fn a_lenders_lost_mark_calls_for_a_purge_and_costs_no_other_tenant() {
    let (mut stage, other) = with_a_lender_ahead();
    assert!(!problem(&stage, "history_lost").contains(MAKE_A_NEW_CLUSTER));
    assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);
    stage.pass_ms(1000);
    assert!(matches!(stage.find_as(other, 1), Found::Hit(_)));
}

#[test]
fn a_dormant_lender_that_mounts_while_its_purge_is_in_the_log_opens() {
    let (mut stage, _) = with_a_lender_ahead();
    stage.restart();
    stage.pass_ms(LEASE_MS);
    assert_eq!(stage.namespace(7).state, NamespaceState::Dormant);
    stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(tenant())));
    stage.hold_log = true;
    stage.pass_ms(10);
    stage.connect(7.into());
    stage.hold_log = false;
    stage.pass_ms(1000);
    assert_eq!(stage.namespace(7).state, NamespaceState::Open, "{:?}", stage.master.status().problems);
}

#[test]
fn a_lender_whose_alarm_an_earlier_purge_overtook_opens_after_the_next() {
    let mut stage = Stage::with_nodes(1);
    lend(&mut stage, 7);
    let lost = stage.master.catalog().sign(Mark { epoch: Epoch(7), position: 100, nonce: 7, signature: 0 });
    stage.node(7).mount.seen = Some(lost);
    stage.hold_log = true;
    stage.connect(7.into());
    for is_refused in [true, false] {
        stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(tenant())));
        stage.hold_log = false;
        stage.pass_ms(1000);
        assert_eq!(stage.master.status().namespaces.iter().any(|disk| disk.ahead), is_refused);
    }
    assert_eq!(stage.namespace(7).state, NamespaceState::Open);
}
