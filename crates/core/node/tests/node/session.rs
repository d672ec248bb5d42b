//! A node obeys only the current primary, under its own mount.

use kvkeep_node::Stopped;
use kvkeep_protocol::{
    Generations,
    control::FromMaster,
    data::Refusal,
    mount::{Health, Mark, Mount, MountRefusal, NodeMessage, NodeOrder},
    *,
};

use crate::rig::*;

fn only_mount(rig: &mut Rig) -> Mount {
    match &rig.sent()[..] {
        [NodeMessage::Mount(mount)] => mount.clone(),
        other => panic!("expected a mount, not {other:?}"),
    }
}

#[test]
fn a_fence_is_answered_once_it_is_durable_and_writers_have_drained() {
    let mut rig = Rig::open(1 << 20);
    let (saved, unfinished) = (rig.put(0, 100), rig.grant(1, 100));
    let mut writer = rig.begin(&unfinished).unwrap();
    let in_flight = rig.node.pin(rig.now, writer.access()).unwrap().unwrap();
    rig.epoch.0 += 1;
    rig.announce();
    only_mount(&mut rig);
    assert_eq!(rig.get(&saved), Ok(()));

    rig.fence();
    rig.order(NodeOrder::Open { epoch: rig.epoch, mount: rig.mount });
    assert_eq!((rig.get(&saved), rig.sent()), (Err(Refusal::NotOpen), vec![]));
    rig.flush();
    assert_eq!(rig.sent(), []);
    rig.node.unpin(rig.now, in_flight, true).unwrap();
    assert_eq!(rig.sent(), [NodeMessage::Fenced { epoch: rig.epoch, mount: rig.mount }]);
    assert_eq!(rig.write_chunk(&mut writer, &unfinished, 0), Err(Refusal::Fenced));
    rig.order(NodeOrder::Open { epoch: rig.epoch, mount: rig.mount });
    assert_eq!(rig.get(&saved), Ok(()));
}

#[test]
fn a_repeated_fence_disturbs_nothing() {
    let mut rig = Rig::open(1 << 20);
    let write = rig.grant(0, 100);
    let id = rig.write_unsynced(&write).unwrap();
    rig.fence();
    assert_eq!(rig.sent(), [NodeMessage::Fenced { epoch: rig.epoch, mount: rig.mount }]);
    rig.flush();
    assert_eq!((rig.get(&write), &rig.done[..]), (Ok(()), &[(id, Ok(()))][..]));
}

#[test]
fn a_deposed_primary_changes_nothing_even_after_a_crash() {
    let mut rig = Rig::open(1 << 20);
    rig.take_over();
    let (write, seen) = (rig.put(0, 100), rig.mark());
    rig.node.on_closed(rig.now, rig.connection());
    rig.epoch.0 -= 1;
    rig.announce();
    rig.fence();
    rig.order(NodeOrder::Release(Generations(vec![write.grant.generation])));
    assert_eq!(rig.get(&write), Ok(()));

    rig.disk.crash(|| false);
    let mut rig = Rig::unmounted(rig.disk);
    rig.epoch = Epoch(1);
    rig.announce();
    assert_eq!(only_mount(&mut rig).seen, Some(seen));
    rig.fence();
    rig.flush();
    assert_eq!(rig.sent(), []);
}

#[test]
fn only_the_connection_last_mounted_on_is_obeyed() {
    let mut rig = Rig::open(1 << 20);
    let (write, old) = (rig.put(0, 100), rig.connection());
    rig.take_over();
    rig.node.on_master(
        rig.now,
        old,
        FromMaster::Node(NAMESPACE, NodeOrder::Release(Generations(vec![write.grant.generation]))),
    );
    assert_eq!(rig.get(&write), Ok(()));
}

#[test]
fn a_new_instance_takes_over_and_a_fenced_one_gives_way() {
    let mut rig = Rig::unmounted(formatted(1 << 20));
    rig.epoch = Epoch(1);
    rig.announce();
    assert_eq!(only_mount(&mut rig).replaces, None);
    let held = |current| NodeOrder::Refused(MountRefusal::Held { current: MountGeneration(current) });
    rig.order(held(4));
    assert_eq!(only_mount(&mut rig).replaces, Some(MountGeneration(4)));

    rig.mount = MountGeneration(5);
    rig.take_over();
    let write = rig.put(0, 100);
    rig.order(held(4));
    assert_eq!(rig.get(&write), Ok(()));
    rig.order(held(6));
    rig.order(NodeOrder::Remount);
    rig.node.tick(rig.now);
    assert_eq!((rig.node.stopped(), rig.get(&write)), (Some(Stopped::Superseded), Err(Refusal::NotOpen)));
    assert_eq!(rig.sent(), []);
}

#[test]
fn an_instance_whose_mount_a_recovery_gave_up_contends_with_the_holder() {
    let mut rig = Rig::unmounted(formatted(1 << 20));
    rig.mount = MountGeneration(7);
    rig.take_over();
    rig.epoch.0 += 1024;
    rig.announce();
    assert_eq!(only_mount(&mut rig).replaces, Some(MountGeneration(7)));
    rig.order(NodeOrder::Refused(MountRefusal::Held { current: MountGeneration(6) }));
    assert_eq!(only_mount(&mut rig).replaces, Some(MountGeneration(6)));
    rig.order(NodeOrder::Refused(MountRefusal::InUse));
    assert_eq!(rig.node.stopped(), Some(Stopped::Refused(MountRefusal::InUse)));
}

#[test]
fn lost_history_stops_service_until_the_primary_says_go_on() {
    let mut rig = Rig::open(1 << 20);
    let (write, later) = (rig.put(0, 100), Mark { position: 70, ..rig.mark() });
    rig.order(NodeOrder::Alive { mark: later, oldest_grant: ExtentGeneration(0) });
    rig.pass(5000);
    rig.flush();
    rig.order(NodeOrder::Refused(MountRefusal::HistoryLost));
    assert_eq!(rig.get(&write), Err(Refusal::NotOpen));
    rig.order(NodeOrder::Remount);
    assert_eq!(only_mount(&mut rig).seen, Some(later));

    let mut rig = Rig::unmounted(rig.disk);
    rig.announce();
    assert_eq!(only_mount(&mut rig).seen, Some(later));
}

#[test]
fn another_clusters_disk_is_left_as_it_was() {
    let mut rig = Rig::unmounted(Rig::open(1 << 20).disk);
    let before = rig.disk.image();
    rig.epoch = Epoch(9);
    rig.announce_cluster(1.into());
    rig.fence();
    rig.flush();
    assert_eq!(rig.node.stopped(), Some(Stopped::Foreign { ours: CLUSTER, theirs: 1.into() }));
    assert!(rig.sent().is_empty() && rig.disk.image() == before);
}

#[test]
fn heartbeats_keep_their_period() {
    let mut rig = Rig::open(1 << 20);
    for _ in 0..100 {
        rig.node.tick(rig.now);
        rig.pass(10);
    }
    assert_eq!(rig.sent(), vec![NodeMessage::Heartbeat(Health::Good, Default::default()); 5]);
}

#[test]
fn an_index_full_of_unreleased_copies_asks_to_report_again() {
    for fails_writes in [false, true] {
        let mut rig = Rig::open(4 << 20);
        let refused = (0..).find_map(|block| {
            let write = rig.grant(block, 1);
            rig.write(&write).err().map(|refusal| (block, refusal))
        });
        assert_eq!(refused, Some((rig.node.geometry().max_extents / 15 * 16, Refusal::Fenced)));
        if fails_writes {
            // A new mount would close the disk for as long as it could not store the fence.
            rig.disk.set_failing(true);
            rig.flush();
            assert_eq!((rig.sent(), rig.node.is_open()), (Vec::new(), true));
            rig.disk.set_failing(false);
            rig.pass(1000);
        }
        rig.flush();
        assert_ne!(only_mount(&mut rig).instance, config().instance);
        let unknown = rig.report();
        rig.order(NodeOrder::Release(Generations(unknown)));
        rig.put(900, 1);
    }
}

#[test]
fn only_another_clusters_primary_stops_a_disk() {
    let mut rig = Rig::unmounted(Rig::open(1 << 20).disk);
    rig.hear(90, 1.into(), None);
    rig.announce();
    assert_eq!((rig.node.stopped(), only_mount(&mut rig).cluster), (None, Some(CLUSTER)));
}

#[test]
fn a_new_disk_that_has_joined_a_cluster_shows_its_mark_to_no_other() {
    let mut rig = Rig::unmounted(formatted(1 << 20));
    rig.hear(90, 1.into(), Some(Epoch(0)));
    rig.node.take_effects();
    rig.take_over();
    rig.node.on_closed(rig.now, rig.connection());
    assert!(rig.node.take_effects().is_empty());
}

#[test]
fn a_mount_says_how_far_its_own_file_has_been_erased() {
    let mut rig = Rig::open(1 << 20);
    let (before, below) = (rig.disk.image(), ExtentGeneration::new(rig.epoch, 9));
    rig.order(NodeOrder::Erase { below, purges: vec![(TENANT, below)], spared: Vec::new(), key_spaces: Vec::new() });
    crate::durability::wait(&mut rig, 5);
    for (image, erased_below) in [(before, ExtentGeneration(0)), (rig.disk.image(), below)] {
        let mut rig = Rig::unmounted(kvkeep_node::MemoryDisk::from_image(image));
        rig.announce();
        assert_eq!(only_mount(&mut rig).erased_below, erased_below);
    }
}

/// B1401.
#[test]
fn a_disk_has_a_lease_only_while_its_heartbeats_are_answered() {
    let mut rig = Rig::open(1 << 20);
    rig.pass(11_000);
    assert!(!rig.node.has_lease(rig.now));
    rig.order(NodeOrder::Alive { mark: rig.mark(), oldest_grant: ExtentGeneration(0) });
    rig.pass(9000);
    assert!(rig.node.has_lease(rig.now));
}
