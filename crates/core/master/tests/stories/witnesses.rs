//! Who must have stored a mark before an answer is given, and whose word on lost history is taken.

use kvkeep_consensus::MemoryFolder;
use kvkeep_protocol::{admin::*, control::*, mount::*, objects::*, *};

use crate::stage::*;

fn remove(stage: &mut Stage, key: u128) -> RequestId {
    let object = if let Found::Hit(stored) = stage.find(key) { Some(stored.object) } else { None };
    let id = stage.post(CLIENT, Request::Remove { key: key.into(), object });
    stage.pass_ms(200);
    id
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
fn with_fewer_nodes_it_waits_for_all_that_are_up_and_counts_each_once() {
    let mut stage = Stage::with_nodes(4);
    for disk in 1..3 {
        stage.node(disk).mount.disk.address = stage.node(0).mount.disk.address.clone();
        stage.restart_node(disk.into());
    }
    stage.put(0);
    stage.node(3).witnesses = false;
    let id = remove(&mut stage, 0);
    assert_eq!(stage.reply(id), None);
    stage.node(3).beating = false;
    stage.pass_ms(1000);
    assert_eq!(stage.reply(id), Some(Reply::Removed(Removed::Done)));
}

#[test]
fn a_replacement_and_a_purge_wait_for_a_witness_and_a_plain_put_does_not() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.node(0).beating = false;
    stage.add_node(1.into());
    stage.node(1).witnesses = false;
    stage.pass_ms(1000);
    stage.put(1);

    let replacement = stage.wanted(0, SMALL);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &replacement) else { panic!() };
    assert_eq!(grants[0].committed, stage.master.catalog().mark().position);
    assert_eq!(stage.commit(CLIENT, &replacement, &grants), None);
    assert_eq!(stage.commit(CLIENT, &replacement, &grants), None, "nor when it is sent again");
    stage.node(1).witnesses = true;
    assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);

    stage.node(1).beating = false;
    stage.pass_ms(1000);
    assert!(matches!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Busy(why) if why.contains("witness")));
}

#[test]
fn a_lenders_word_stops_only_its_own_tenant_until_that_is_purged() {
    const RIVAL: ConnectionId = ConnectionId(3);
    let mut stage = Stage::with_nodes(1);
    stage.master.connected(RIVAL, Principal::Tenant(TenantId::of("rival")));
    let theirs = stage.wanted(0, SMALL);
    stage.save(RIVAL, &theirs);
    stage.put(0);
    let seen = Some(Mark { epoch: Epoch(9), position: 9, nonce: 9 });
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
    stage.add_node(1.into());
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
    let ahead = |epoch| Some(Mark { epoch: Epoch(epoch), position: 9, nonce: 9 });
    let sound = Mount { seen: ahead(9), ..stage.node(0).mount.clone() };
    for mount in [
        Mount { cluster: Some(1.into()), ..sound.clone() },
        Mount { version: "x".repeat(1000), ..sound.clone() },
        Mount { seen: ahead(1 << 20), ..sound.clone() },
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
