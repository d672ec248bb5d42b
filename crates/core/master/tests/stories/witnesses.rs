//! Who must have stored a mark before an answer is given, and whose word on lost history is taken.

use std::time::Duration;

use kvkeep_catalog::Name;
use kvkeep_consensus::MemoryFolder;
use kvkeep_protocol::{admin::*, control::*, mount::*, objects::*, *};

use crate::stage::*;

pub fn remove(stage: &mut Stage, key: u128) -> RequestId {
    let object = if let Found::Hit(stored) = stage.find(key) { Some(stored.object) } else { None };
    let id = stage.post(CLIENT, Request::Remove { key: key.into(), object });
    stage.pass_ms(200);
    id
}

pub fn seated(stage: &Stage) -> Vec<u128> {
    let catalog = stage.master.catalog();
    catalog.doubts().panels().flat_map(|panel| &panel.disks).map(|disk| u128::from_be_bytes(disk.0)).collect()
}

/// Disk 100 is a node's that takes no objects.
pub fn add_witness(stage: &mut Stage) {
    stage.add_node(100.into());
    stage.node(100).mount.disk.write_budget = Some(0);
    stage.restart_node(100.into());
}

pub fn holder(stage: &Stage, key: u128) -> ObjectId {
    stage.master.catalog().holder(Name { tenant: tenant(), key: key.into() }).unwrap().object
}

pub fn problem(stage: &Stage, kind: &str) -> String {
    stage.master.status().problems.into_iter().find(|problem| problem.kind == kind).unwrap().message
}

/// Key 0 is on node 0, which has gone silent. Node 1 is the other witness.
fn with_a_hidden_object() -> Stage {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.add_node(1.into());
    (stage.node(0).beating, stage.node(0).witnesses) = (false, false);
    stage.pass_ms(1000);
    stage
}

#[test]
fn a_removal_waits_for_three_nodes_and_passes_over_one_that_is_slow() {
    for (key, answer) in [(0, Removed::Done), (1, Removed::Miss)] {
        let mut stage = Stage::with_nodes(5);
        stage.put(0);
        (0..3).for_each(|node| stage.node(node).witnesses = false);
        let id = remove(&mut stage, key);
        assert_eq!(stage.reply(id), None);
        stage.node(1).witnesses = true;
        stage.pass_ms(100);
        assert_eq!(stage.reply(id), Some(Reply::Removed(answer)));
    }
}

#[test]
fn half_of_the_witnesses_answer_for_a_removal_and_fewer_do_not() {
    for (nodes, hung) in [(1, 0), (2, 1), (3, 1), (4, 2), (5, 2), (7, 3)] {
        let mut stage = Stage::with_nodes(nodes);
        stage.put(0);
        (0..=hung).for_each(|node| stage.node(node).witnesses = false);
        let id = remove(&mut stage, 0);
        assert_eq!(stage.reply(id), None, "{nodes} nodes");
        stage.node(0).witnesses = true;
        stage.pass_ms(100);
        assert_eq!(stage.reply(id), Some(Reply::Removed(Removed::Done)), "{nodes} nodes");
    }
}

#[test]
fn of_the_removes_of_one_object_only_the_first_is_done() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let request = Request::Remove { key: 0.into(), object: Some(holder(&stage, 0)) };
    let together = [(); 2].map(|()| stage.post(CLIENT, request.clone()));
    stage.settle();
    assert_eq!(together.map(|id| stage.reply(id)), [Removed::Done, Removed::Miss].map(|it| Some(Reply::Removed(it))));
    assert_eq!(stage.try_ask(CLIENT, request.clone()), Some(Reply::Removed(Removed::Miss)));
    stage.put(0);
    assert_eq!(stage.try_ask(CLIENT, request), Some(Reply::Removed(Removed::Holds(holder(&stage, 0)))));
}

#[test]
fn a_purge_does_not_wait_for_a_drive_that_takes_no_writes() {
    let mut stage = Stage::with_nodes(3);
    (0..9).for_each(|key| _ = stage.put(key));
    let hung = stage.nodes.remove(&0.into()).unwrap();
    let purge = RequestId(stage.fresh());
    stage.send(OPERATOR, ToMaster::Admin(purge, AdminRequest::Purge(tenant())));
    for _ in 0..10 {
        stage.send(hung.link, ToMaster::Node(0.into(), NodeMessage::Heartbeat(Health::ReadOnly, hung.load)));
        stage.pass_ms(200);
    }
    assert_eq!((stage.admin_reply(purge), stage.hits(0..9)), (Some(AdminReply::Done), 0));
    assert!(problem(&stage, "purge_unfinished").contains(&NamespaceId::from(0).to_string()));
}

#[test]
fn no_host_and_no_node_holds_more_seats_than_another() {
    for is_by_host in [true, false] {
        let mut stage = Stage::with_nodes(6);
        for disk in 0..6 {
            let (group, described) = (if disk < 4 { "large:1" } else { "small:1" }, &mut stage.node(disk).mount.disk);
            described.host = if is_by_host { group } else { "one" }.into();
            if !is_by_host {
                described.address = group.into();
            }
            stage.restart_node(disk.into());
        }
        assert_eq!(seated(&stage), [0, 1, 4, 5]);
    }
}

#[test]
fn a_witness_that_is_silent_hung_or_draining_gives_its_seat_to_a_spare() {
    let mut stage = Stage::with_nodes(10);
    assert_eq!(seated(&stage), Vec::from_iter(0..7));
    stage.node(0).beating = false;
    stage.node(1).witnesses = false;
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
    stage.pass_ms(4000);
    assert_eq!(seated(&stage), Vec::from_iter(3..10));
}

#[test]
fn a_replacement_and_a_purge_wait_for_a_witness_and_a_plain_put_does_not() {
    let mut stage = with_a_hidden_object();
    stage.node(1).witnesses = false;
    stage.put(1);

    let replacement = stage.wanted(0, SMALL);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &replacement) else { panic!() };
    assert_eq!(grants[0].committed, stage.master.catalog().mark().position);
    assert_eq!(stage.commit(CLIENT, &replacement, &grants), None);
    assert_eq!(stage.commit(CLIENT, &replacement, &grants), None, "nor when it is sent again");
    assert_eq!(stage.find(0), Found::Later, "nor can it be read");
    stage.node(1).witnesses = true;
    stage.pass_ms(100);
    assert_eq!(stage.hits(0..2), 2);
    assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);

    stage.node(1).beating = false;
    stage.pass_ms(1000);
    assert!(matches!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Busy(why) if why.contains("witness")));
}

#[test]
fn a_put_of_an_evicted_key_waits_until_that_is_witnessed_across_a_restart_too() {
    let mut stage = Stage::with_nodes(1);
    stage.node(0).witnesses = false;
    (0..2 * u128::from(BLOCKS)).for_each(|key| _ = stage.put(key));
    let evicted = Vec::from_iter((0..2 * u128::from(BLOCKS)).filter(|&key| stage.find(key) == Found::Miss));
    stage.master.snapshot_now();
    stage.pass_ms(200);
    let node = stage.nodes.remove(&0.into()).unwrap();
    stage.restart();
    let is_awaited = |stage: &Stage, key: u128| {
        stage.master.catalog().doubts().unwitnessed.awaited_by(Name { tenant: tenant(), key: key.into() }).is_some()
    };
    assert!(evicted.iter().all(|&key| is_awaited(&stage, key)));
    // The new primary's fence is a mark of all that came before.
    stage.nodes.insert(0.into(), node);
    stage.connect(0.into());
    stage.pass_ms(200);
    assert!(!is_awaited(&stage, evicted[0]));

    let later = 2 * u128::from(BLOCKS)..4 * u128::from(BLOCKS);
    later.clone().for_each(|key| _ = stage.put(key));
    let evicted = Vec::from_iter(later.filter(|&key| stage.find(key) == Found::Miss));
    let again = stage.wanted(evicted[0], SMALL);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &again) else { panic!() };
    assert_eq!((stage.commit(CLIENT, &again, &grants), stage.find(evicted[0])), (None, Found::Later));
    stage.node(0).witnesses = true;
    stage.pass_ms(100);
    assert!(matches!(stage.find(evicted[0]), Found::Hit(_)));
    stage.node(0).witnesses = false;
    stage.put(evicted[1]);
}

#[test]
fn silence_never_ends_a_roll_call() {
    let mut stage = with_a_hidden_object();
    let backup = stage.folder.files();
    let id = stage.post(CLIENT, Request::Remove { key: 0.into(), object: Some(holder(&stage, 0)) });
    stage.pass_ms(100);
    assert_eq!(stage.reply(id), Some(Reply::Removed(Removed::Done)));

    let witness = stage.nodes.remove(&1.into()).unwrap();
    stage.node(0).beating = true;
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    stage.pass_ms(100_000);
    assert_eq!(stage.find(0), Found::Hidden);
    assert!(problem(&stage, "history_unconfirmed").contains(&NamespaceId::from(1).to_string()));

    stage.nodes.insert(1.into(), witness);
    stage.connect(1.into());
    assert_eq!((stage.node(1).refusal, stage.find(0)), (Some(MountRefusal::HistoryLost), Found::Miss));
}

#[test]
fn a_restart_that_a_few_nodes_miss_keeps_the_rest_with_no_operator() {
    for (nodes, dead) in [(3, 1), (4, 1), (5, 2), (20, 3)] {
        let mut stage = Stage::with_nodes(nodes);
        let kept = Vec::from_iter((0..40).filter(|&key| stage.put(key).namespace >= dead.into()));
        (0..dead).for_each(|node| _ = stage.nodes.remove(&node.into()));
        stage.restart();
        stage.pass_ms(10_500);
        assert!(!kept.is_empty() && stage.hits(0..40) == kept.len(), "{nodes} nodes");
    }
}

#[test]
fn a_departed_lender_does_not_hold_up_a_restart() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.lent.push(1.into());
    stage.add_node(1.into());
    stage.nodes.remove(&1.into());
    stage.restart();
    stage.pass_ms(200);
    assert_eq!(stage.hits(0..1), 1);
}

#[test]
fn puts_replace_what_a_stalled_roll_call_hides_and_forgetting_its_witness_drops_the_rest() {
    let mut stage = Stage::with_nodes(1);
    (0..2).for_each(|key| _ = stage.put(key));
    stage.add_node(1.into());
    stage.nodes.remove(&1.into());
    stage.restart();
    stage.pass_ms(10_500);
    stage.put(0);
    assert_eq!((stage.hits(0..1), stage.find(1)), (1, Found::Hidden));

    let AdminReply::Refused(why) = stage.admin(AdminRequest::Forget(1.into())) else {
        panic!("no choice was asked for")
    };
    assert!(!why.contains("--masters-are-current") && why.contains("--drop-hidden"), "{why}");
    assert_eq!((stage.find(1), seated(&stage)), (Found::Hidden, vec![0, 1]));
    assert_eq!(stage.admin(AdminRequest::ForgetAnd(1.into(), Choice::DropHidden)), AdminReply::Done);
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..1), stage.find(1), stage.master.catalog().records()), (1, Found::Miss, 1));
    assert_eq!((seated(&stage), stage.master.status().problems), (vec![0], vec![]));
}

#[test]
fn only_an_operator_or_a_new_disk_in_its_place_unseats_a_needed_witness() {
    for is_in_its_place in [false, true] {
        let mut stage = Stage::new(1, |config| config.retention = Duration::from_secs(5));
        stage.put(0);
        let old = stage.nodes.remove(&0.into()).unwrap();
        stage.pass_ms(1000);
        stage.add_node(1.into());
        stage.pass_ms(30_000);
        let replacement = stage.wanted(0, SMALL);
        assert_eq!((stage.reserve(CLIENT, &replacement), stage.find(0)), (Reserved::Unwitnessed, Found::Hidden));
        assert!(problem(&stage, "witnesses_missing").contains(&NamespaceId::from(0).to_string()));
        stage.put(1);

        if is_in_its_place {
            stage.node(1).mount.disk = old.mount.disk;
            stage.restart_node(1.into());
        } else {
            assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
        }
        stage.pass_ms(100);
        stage.put(0);
        assert_eq!((seated(&stage), stage.hits(0..2)), (vec![1], 2));
    }
}

#[test]
fn a_lenders_word_stops_only_its_own_tenant_until_that_is_purged() {
    const RIVAL: ConnectionId = ConnectionId(3);
    let mut stage = Stage::with_nodes(1);
    stage.master.connected(RIVAL, Principal::Tenant(TenantId::of("rival")));
    let theirs = stage.wanted(0, SMALL);
    stage.save(RIVAL, &theirs);
    stage.put(0);
    let seen = Some(stage.master.catalog().sign(Mark { epoch: Epoch(9), position: 9, nonce: 9, signature: 0 }));
    let lie = Mount { seen, ..stage.node(0).mount.clone() };
    stage.send(RIVAL, ToMaster::Node(7.into(), NodeMessage::Mount(lie)));
    assert_eq!((stage.find_as(RIVAL, 0), stage.hits(0..1)), (Found::Miss, 1));
    assert_eq!(stage.reserve(RIVAL, &theirs), Reserved::Refused(NoRoom::HistoryLost));
    stage.put(1);

    assert_eq!(stage.admin(AdminRequest::Purge(TenantId::of("rival"))), AdminReply::Done);
    let again = stage.wanted(0, SMALL);
    stage.save(RIVAL, &again);
    assert!(matches!(stage.find_as(RIVAL, 0), Found::Hit(_)));
}

#[test]
fn a_witness_that_the_restored_log_does_not_know_is_believed_when_it_comes() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let (backup, seen) = (stage.folder.files(), stage.node(0).mount.seen);
    stage.add_node(1.into());
    remove(&mut stage, 0);

    stage.node(0).mount.seen = seen;
    stage.folder = MemoryFolder::with_files(backup);
    stage.restart();
    stage.pass_ms(200);
    assert_eq!((stage.node(1).refusal, stage.find(0)), (Some(MountRefusal::HistoryLost), Found::Miss));
}

#[test]
fn a_disk_that_sends_heartbeats_but_no_mark_is_not_silent() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    (1..3).for_each(|node| stage.add_node(node.into()));
    let deaf = stage.nodes.remove(&1.into()).unwrap();
    stage.restart();
    stage.master.connected(deaf.link, Principal::Node);
    for _ in 0..30 {
        stage.send(deaf.link, ToMaster::Node(1.into(), NodeMessage::Heartbeat(Health::Good, Default::default())));
        stage.pass_ms(500);
    }
    stage.pass_ms(9000);
    assert_eq!(stage.find(0), Found::Later);
    stage.pass_ms(1000);
    assert_eq!(stage.hits(0..1), 1);
}

#[test]
fn a_mount_that_is_refused_proves_no_lost_history() {
    const OTHER: ConnectionId = ConnectionId(3);
    let mut stage = Stage::with_nodes(1);
    stage.master.connected(OTHER, Principal::Node);
    stage.put(0);
    let ahead = [9, 1 << 20].map(|epoch| {
        Some(stage.master.catalog().sign(Mark { epoch: Epoch(epoch), position: 9, nonce: 9, signature: 0 }))
    });
    let sound = Mount { seen: ahead[0], ..stage.node(0).mount.clone() };
    for mount in [
        Mount { cluster: Some(1.into()), ..sound.clone() },
        Mount { release: kvkeep_protocol::Release { version: "x".repeat(1000), ..sound.release }, ..sound.clone() },
        Mount { seen: ahead[1], ..sound.clone() },
        Mount { seen: ahead[0].map(|mark| Mark { signature: 0, ..mark }), ..sound.clone() },
    ] {
        stage.send(OTHER, ToMaster::Node(7.into(), NodeMessage::Mount(mount)));
        assert_eq!(stage.hits(0..1), 1);
    }
    stage.send(OTHER, ToMaster::Node(7.into(), NodeMessage::Mount(sound)));
    assert_eq!(stage.hits(0..1), 0);
}

#[test]
fn an_operator_of_another_cluster_changes_nothing() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    for (cluster, hits) in [(1.into(), 1), (stage.master.announced().cluster.unwrap(), 0)] {
        stage.send(OPERATOR, ToMaster::AdminOf(cluster, RequestId(0), AdminRequest::Purge(tenant())));
        stage.pass_ms(100);
        assert_eq!(stage.hits(0..1), hits);
    }
}

#[test]
fn a_put_waits_for_the_first_disk_that_takes_objects_though_a_witness_came_before() {
    let mut stage = Stage::with_nodes(0);
    add_witness(&mut stage);
    stage.pass_ms(200);
    let reserve = stage.wanted(0, SMALL);
    assert_eq!(stage.reserve(CLIENT, &reserve), Reserved::Later);
    stage.add_node(0.into());
    stage.pass_ms(200);
    stage.save(CLIENT, &reserve);
    assert_eq!(stage.hits(0..1), 1);
}
