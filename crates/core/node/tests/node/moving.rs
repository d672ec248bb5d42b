//! A disk moves to the successor that its settings name.

use kvkeep_node::{Effect, MemoryDisk, Node, Stopped};
use kvkeep_protocol::{
    ClusterId, ConnectionId, Epoch, ExtentGeneration, NamespaceId,
    control::ToMaster,
    data::Refusal,
    mount::{Mount, NodeMessage},
};

use crate::rig::*;

fn successor() -> ClusterId {
    CLUSTER.successor([1; 4])
}

/// The settings name `named`, and a primary of `heard` announces itself.
fn meet(rig: &mut Rig, named: Option<ClusterId>, heard: ClusterId) {
    rig.node.on_closed(rig.now, rig.connection());
    named.into_iter().for_each(|named| rig.node.settings_name(named));
    rig.hear(90, heard, Some(Epoch(1)));
}

fn mounts(node: &mut Node) -> Vec<(NamespaceId, Mount)> {
    let mount = |effect| match effect {
        Effect::Send(ConnectionId(90), ToMaster::Node(id, NodeMessage::Mount(mount))) => Some((id, mount)),
        _ => None,
    };
    node.take_effects().into_iter().filter_map(mount).collect()
}

fn holds(disk: &MemoryDisk, bytes: &[u8]) -> bool {
    disk.image().windows(64).any(|it| *it == bytes[..64])
}

#[test]
fn it_mounts_as_a_new_disk_with_nothing_of_the_old_cluster() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.put(0, 5000);
    assert!(holds(&rig.disk, &body(&write)));
    meet(&mut rig, Some(successor()), successor());
    assert_eq!((rig.get(&write), mounts(&mut rig.node)), (Err(Refusal::NotOpen), Vec::new()));

    flush_to(&mut rig.node, rig.now, &rig.disk);
    let [(id, mount)] = &mounts(&mut rig.node)[..] else { panic!("expected one mount") };
    assert!(*id != NAMESPACE && !mount.newest.is_copy && mount.erased_below == ExtentGeneration(0));
    assert_eq!((mount.cluster, mount.seen, mount.replaces), (Some(successor()), None, None));
    assert!(!holds(&rig.disk, &body(&write)));
    rig.disk.crash(|| false);
    let reopened = Node::open(&rig.disk, config()).unwrap();
    assert_eq!((reopened.namespace(), reopened.cluster(), reopened.objects()), (*id, Some(successor()), 0));
}

#[test]
fn both_the_settings_and_the_succession_are_needed() {
    let (stranger, predecessor) = (ClusterId([8; 16]), ClusterId([9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 8, 0, 0, 0, 0]));
    assert!(CLUSTER.succeeds(predecessor));
    let sibling = CLUSTER.successor([2; 4]);
    let named = [(Some(sibling), successor()), (Some(stranger), stranger), (Some(predecessor), predecessor)];
    for (named, heard) in named.into_iter().chain([(None, successor())]) {
        let mut used = Rig::open(1 << 20);
        used.put(0, 5000);
        let (before, mut rig) = (used.disk.image(), Rig::unmounted(used.disk));
        meet(&mut rig, named, heard);
        rig.flush();
        assert_eq!(rig.node.stopped(), Some(Stopped::Foreign { ours: CLUSTER, theirs: heard }));
        assert!(rig.disk.image() == before);
    }
}

#[test]
fn a_crash_at_any_point_leaves_no_old_entry_in_the_new_cluster() {
    for (flushes, pattern) in (0..3).flat_map(|flushes| (0..40).map(move |pattern: u64| (flushes, pattern))) {
        let mut rig = Rig::open(1 << 20);
        (0..20).for_each(|block| _ = rig.put(2 * block, 100));
        meet(&mut rig, Some(successor()), successor());
        for done in 0..=flushes {
            let Some(flush) = rig.node.begin_flush(rig.now) else { break };
            flush.write(&rig.disk).unwrap();
            if done < flushes {
                flush.sync(&rig.disk).unwrap();
                rig.node.finish_flush(rig.now, flush, true);
            }
        }
        let mut bits = pattern.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        rig.disk.crash(|| {
            bits = bits.rotate_left(1);
            bits & 1 == 1
        });
        let mut rig = Rig::unmounted(rig.disk);
        assert!(rig.node.cluster() == Some(CLUSTER) || rig.node.objects() == 0);
        meet(&mut rig, Some(successor()), successor());
        flush_to(&mut rig.node, rig.now, &rig.disk);
        assert_eq!((mounts(&mut rig.node).len(), rig.node.cluster(), rig.node.objects()), (1, Some(successor()), 0));
    }
}

#[test]
fn it_waits_for_a_write_in_flight_and_for_a_failing_drive() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.grant(0, 100);
    let writer = rig.begin(&write).unwrap();
    let pin = rig.node.pin(rig.now, writer.access()).unwrap().unwrap();
    meet(&mut rig, Some(successor()), successor());
    assert!(!rig.node.wants_flush(rig.now));
    rig.node.unpin(rig.now, pin, true).unwrap();

    rig.disk.set_failing(true);
    flush_to(&mut rig.node, rig.now, &rig.disk);
    assert_eq!((mounts(&mut rig.node), rig.node.cluster()), (Vec::new(), Some(CLUSTER)));
    rig.disk.set_failing(false);
    rig.pass(60_000);
    flush_to(&mut rig.node, rig.now, &rig.disk);
    assert_eq!(mounts(&mut rig.node).len(), 1);
}

#[test]
fn no_crash_takes_back_an_id_that_the_successor_has_heard() {
    let mut heard = 0;
    for flushes in 0..4 {
        let mut rig = Rig::open(1 << 20);
        rig.put(0, 100);
        meet(&mut rig, Some(successor()), successor());
        for _ in 0..flushes {
            let Some(flush) = rig.node.begin_flush(rig.now) else { break };
            flush.run(&rig.disk).unwrap();
            rig.node.finish_flush(rig.now, flush, true);
        }
        rig.disk.crash(|| false);
        let reopened = Node::open(&rig.disk, config()).unwrap();
        for (id, _) in mounts(&mut rig.node) {
            assert_eq!(reopened.namespace(), id, "after {flushes} flushes");
            heard += 1;
        }
    }
    assert!(heard > 0);
}
