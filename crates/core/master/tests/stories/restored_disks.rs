//! A file that is behind is another disk. Whatever present object a file holds is served from it, and costs no other file anything.

mod damage;

use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, *};

use crate::stage::*;

const SNAPSHOTS_OR_NOT: [fn(&mut kvkeep_master::Config); 2] =
    [|_| {}, |config| config.consensus.snapshot_after_bytes = 1];

const WITNESSES: [u128; 2] = [100, 101];

/// A disk file that no node has open.
struct File(u128, FakeNode);

fn back_up(stage: &mut Stage, id: u128) -> File {
    File(id, stage.node(id).clone())
}

fn stop(stage: &mut Stage, id: u128) -> File {
    let node = stage.nodes.remove(&id.into()).unwrap();
    stage.master.closed(node.link);
    stage.settle();
    File(id, node)
}

/// Gives the id that it mounts under.
fn start(stage: &mut Stage, File(mut id, mut node): File) -> u128 {
    node.link = ConnectionId(0);
    stage.nodes.insert(id.into(), node);
    stage.restart_node(id.into());
    if let Some(MountRefusal::Held { current }) = stage.node(id).refusal {
        stage.node(id).mount.replaces = Some(current);
        stage.connect(id.into());
    }
    if stage.node(id).refusal == Some(MountRefusal::OlderCopy) {
        let mut node = stage.nodes.remove(&id.into()).unwrap();
        (node.former, node.mount.replaces, node.mount.newest.is_copy) = (id.into(), None, false);
        node.mount.newest.former = id.into();
        id = u128::from(stage.fresh()) + 1000;
        stage.nodes.insert(id.into(), node);
        stage.connect(id.into());
    }
    stage.pass_ms(3000);
    id
}

/// Starts a file in place of a disk, and gives its id and the other file.
fn swap(stage: &mut Stage, id: u128, file: File) -> (u128, File) {
    let other = stop(stage, id);
    (start(stage, file), other)
}

fn remove(stage: &mut Stage, key: u128) {
    let key = key.into();
    let held = stage.try_ask(CLIENT, Request::Remove { key, object: None });
    let Some(Reply::Removed(Removed::Holds(object))) = held else { panic!("{held:?}") };
    let answer = stage.try_ask(CLIENT, Request::Remove { key, object: Some(object) });
    assert_eq!(answer, Some(Reply::Removed(Removed::Done)));
}

fn readable_copies(stage: &mut Stage, key: u128) -> usize {
    if let Found::Hit(stored) = stage.find(key) { stored.copies.len() } else { 0 }
}

fn save(stage: &mut Stage, key: u128, size: u64, copies: u8) {
    let reserve = Reserve { copies, avoid: WITNESSES.map(Into::into).into(), ..stage.wanted(key, size) };
    stage.save(CLIENT, &reserve);
}

fn drain(stage: &mut Stage, id: u128) {
    for on in [true, false] {
        stage.admin(AdminRequest::Drain { namespace: id.into(), on });
        stage.pass_ms(3000);
    }
}

/// Disk 0 takes every put. Two that take none keep the witnesses a majority.
fn one_disk_and_witnesses(configure: fn(&mut kvkeep_master::Config)) -> Stage {
    let mut stage = Stage::new(1, configure);
    for id in WITNESSES {
        stage.add_node(id.into());
        stage.node(id).mount.disk.write_budget = Some(0);
        stage.restart_node(id.into());
    }
    stage.pass_ms(3000);
    stage
}

#[test]
fn what_an_older_copy_lacks_returns_with_the_original_unless_it_was_removed_or_replaced() {
    for configure in SNAPSHOTS_OR_NOT {
        let mut stage = one_disk_and_witnesses(configure);
        (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
        let backup = back_up(&mut stage, 0);
        (4..10).for_each(|key| save(&mut stage, key, SMALL, 1));
        remove(&mut stage, 3);
        let (restored, original) = swap(&mut stage, 0, backup);
        assert!(restored != 0 && stage.node(restored).copies.len() == 3);
        assert_eq!((stage.hits(0..3), stage.find(3), stage.find(4)), (3, Found::Miss, Found::Hidden));

        [2, 8].into_iter().for_each(|key| remove(&mut stage, key));
        [9].into_iter().chain(100..130).for_each(|key| save(&mut stage, key, SMALL, 1));
        stage.pass_ms(11_000);
        stage.restart();
        stage.pass_ms(11_000);
        assert_eq!((stage.namespace(0).state, stage.hits(0..130)), (NamespaceState::Dormant, 33));

        let (id, restored) = swap(&mut stage, restored, original);
        assert_eq!((id, stage.hits(0..2), stage.hits(4..8), stage.hits(0..130)), (0, 2, 4, 6));
        start(&mut stage, restored);
        assert_eq!(stage.hits(0..130), 37);
        assert!([2, 3, 8].into_iter().all(|key| stage.find(key) == Found::Miss));
    }
}

#[test]
fn a_copy_keeps_its_id_if_it_lacks_no_live_object_and_so_does_a_damaged_file() {
    let mut stage = Stage::with_nodes(1);
    (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
    let backup = back_up(&mut stage, 0);
    stage.put(4);
    remove(&mut stage, 4);
    let (id, _) = swap(&mut stage, 0, backup);
    assert_eq!((id, stage.hits(0..5)), (0, 4));

    let mut damaged = stop(&mut stage, 0);
    damaged.1.copies.pop();
    assert_eq!((start(&mut stage, damaged), stage.hits(0..5), stage.find(3)), (0, 3, Found::Miss));
}

#[test]
fn a_copy_from_the_midst_of_a_slow_put_is_behind_though_it_has_the_highest_generation() {
    let mut stage = Stage::with_nodes(1);
    let [first, _slow, last] = [0, 1, 2].map(|key| stage.put(key).generation);
    let mut backup = back_up(&mut stage, 0);
    backup.1.copies.remove(1);
    backup.1.mount.newest =
        Newest { whole_through: Some(first), later: Generations(vec![last, last]), ..backup.1.mount.newest };
    let (restored, original) = swap(&mut stage, 0, backup);
    assert_eq!((stage.hits(0..3), stage.find(1)), (2, Found::Hidden));
    assert_eq!((swap(&mut stage, restored, original).0, stage.hits(0..3)), (0, 3));
}

#[test]
fn a_put_that_commits_while_a_copy_mounts_shows_it_to_be_behind() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let backup = back_up(&mut stage, 0);
    let reserve = stage.wanted(1, SMALL);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &reserve) else { panic!() };
    stage.hold_log = true;
    assert_eq!(stage.commit(CLIENT, &reserve, &grants), None);
    let original = stop(&mut stage, 0);
    stage.nodes.insert(0.into(), backup.1);
    stage.restart_node(0.into());
    stage.hold_log = false;
    stage.settle();
    assert_eq!(stage.node(0).refusal, Some(MountRefusal::OlderCopy));
    assert_eq!((swap(&mut stage, 0, original).0, stage.hits(0..2)), (0, 2));
}

#[test]
fn an_older_copy_anywhere_displaces_no_original_that_is_frozen() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let mut backup = back_up(&mut stage, 0);
    (backup.1.mount.disk.host, backup.1.mount.disk.address) = ("elsewhere".into(), "elsewhere:1".into());
    stage.put(1);
    let (frozen, generation) = (stage.nodes.remove(&0.into()).unwrap(), stage.namespace(0).generation);
    stage.pass_ms(2000);
    assert_ne!(start(&mut stage, backup), 0);
    assert_eq!((stage.hits(0..1), stage.find(1)), (1, Found::Hidden));
    stage.nodes.insert(0.into(), frozen);
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..2), stage.namespace(0).generation), (2, generation));
}

#[test]
fn a_copy_from_before_a_disk_grew_costs_the_original_nothing() {
    for saved in [50, 60, 100] {
        let mut stage = Stage::with_nodes(1);
        (0..50).for_each(|key| save(&mut stage, key, SMALL, 1));
        let backup = back_up(&mut stage, 0);
        stage.node(0).mount.disk.geometry.data.length *= 4;
        stage.restart_node(0.into());
        (50..saved).for_each(|key| save(&mut stage, key, SMALL, 1));
        let (restored, original) = swap(&mut stage, 0, backup);
        assert_eq!(stage.hits(0..saved), 50);
        swap(&mut stage, restored, original);
        assert_eq!(stage.hits(0..saved), saved as usize);
    }
}

#[test]
fn a_restored_disk_keeps_its_objects_when_the_original_is_forgotten_and_none_that_were_purged() {
    for is_purged in [false, true] {
        let mut stage = one_disk_and_witnesses(|_| {});
        (0..40).for_each(|key| save(&mut stage, key, SMALL, 1));
        let backup = back_up(&mut stage, 0);
        if is_purged {
            assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);
        }
        save(&mut stage, 40, SMALL, 1);
        let (restored, _) = swap(&mut stage, 0, backup);
        stage.pass_ms(11_000);
        assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
        stage.pass_ms(3000);
        let kept = if is_purged { 0 } else { 40 };
        assert_eq!((stage.hits(0..41), stage.node(restored).copies.len(), stage.find(40)), (kept, kept, Found::Miss));
        assert_eq!(stage.node(restored).mount.erased_below > ExtentGeneration(0), is_purged);
        assert_eq!(stage.master.status().problems, []);
    }
}

#[test]
fn the_originals_of_hosts_that_were_restored_in_turn_still_serve() {
    for (configure, objects) in SNAPSHOTS_OR_NOT.into_iter().zip([5, u128::from(BLOCKS) * 3 / 4]) {
        let mut stage = one_disk_and_witnesses(configure);
        stage.add_node(1.into());
        let backups = [0, 1].map(|id| back_up(&mut stage, id));
        (0..objects).for_each(|key| save(&mut stage, key, SMALL, 2));
        let mut pairs = backups.map(|backup| {
            let pair = swap(&mut stage, backup.0, backup);
            stage.pass_ms(30_000);
            pair
        });
        for _ in 0..3 {
            stage.restart();
            stage.pass_ms(11_000);
            assert!((0..objects).all(|key| readable_copies(&mut stage, key) == 2));
            pairs = pairs
                .map(|(id, file)| (file, stop(&mut stage, id)))
                .map(|(file, other)| (start(&mut stage, file), other));
        }
        assert_eq!(stage.master.status().totals.evicted, 0);
    }
}

/// B354.
#[test]
fn either_original_serves_a_large_object_beside_restored_disks_or_in_their_place() {
    for (back, is_beside) in [(&[0][..], true), (&[1], false), (&[0, 1], true), (&[0, 1], false)] {
        let mut stage = Stage::with_nodes(2);
        let backups = [0, 1].map(|id| back_up(&mut stage, id));
        save(&mut stage, 0, BLOCKS * 3 / 5 * SMALL, 2);
        let originals = [0, 1].map(|id| stop(&mut stage, id));
        let restored = backups.map(|backup| start(&mut stage, backup));
        assert_eq!(stage.find(0), Found::Hidden);
        for original in originals.into_iter().filter(|file| back.contains(&file.0)) {
            (!is_beside).then(|| stop(&mut stage, restored[original.0 as usize]));
            start(&mut stage, original);
        }
        stage.pass_ms(15_000);
        assert_eq!((readable_copies(&mut stage, 0), stage.master.status().totals.evicted), (2, 0), "{back:?}");
    }
}

/// B410.
#[test]
fn a_restore_just_as_the_other_host_dies_costs_the_original_nothing() {
    for is_draining in [false, true] {
        let mut stage = Stage::with_nodes(2);
        let backup = back_up(&mut stage, 0);
        (0..4).for_each(|key| save(&mut stage, key, BLOCKS / 6 * SMALL, 2));
        (2..4u128).for_each(|id| stage.add_disk(id.into(), 8 * 4096, 1000));
        stage.pass_ms(3000);
        stage.nodes.remove(&1.into());
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: is_draining });
        let original = stop(&mut stage, 0);
        let restored = start(&mut stage, File(0, FakeNode { refuses_copies: true, ..backup.1 }));
        stage.pass_ms(11_000);
        assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
        swap(&mut stage, restored, original);
        assert_eq!(stage.hits(0..4), 4);
    }
}

#[test]
fn a_repair_that_waits_for_a_write_budget_drops_no_record_of_the_original() {
    let mut stage = Stage::with_nodes(0);
    (0..2u128).for_each(|id| stage.add_disk(id.into(), 1000 * 4096, 1000));
    let mut backup = back_up(&mut stage, 0);
    (0..60).for_each(|key| save(&mut stage, key, SMALL, 2));
    // A block in ten seconds, so twelve are in hand.
    backup.1.mount.disk.write_budget = Some(4096 * 8640);
    let (restored, original) = swap(&mut stage, 0, backup);
    stage.pass_ms(13_000);
    let repaired = stage.master.status().totals.copied;
    assert!((1..30).contains(&repaired), "{repaired}");

    stage.node(1).beating = false;
    stage.pass_ms(30_000);
    swap(&mut stage, restored, original);
    assert_eq!(stage.hits(0..60), 60);
}

/// B272.
#[test]
fn backups_from_before_a_drain_serve_what_they_hold_whole_and_cost_the_originals_nothing() {
    for is_drained_first in [false, true] {
        let mut stage = Stage::with_nodes(1);
        (0..5).for_each(|key| save(&mut stage, key, SMALL, 1));
        stage.add_node(1.into());
        let mut backups = [0, 1].map(|id| back_up(&mut stage, id));
        backups[0].1.torn = vec![backups[0].1.copies[4].generation];
        drain(&mut stage, 0);
        let originals = [0, 1].map(|id| stop(&mut stage, id));
        (!is_drained_first).then(|| backups.reverse());
        let restored = backups.map(|backup| start(&mut stage, backup));
        assert_eq!((stage.hits(0..4), stage.find(4), stage.node(0).copies.len()), (4, Found::Hidden, 4));

        restored.into_iter().for_each(|id| _ = stop(&mut stage, id));
        originals.into_iter().for_each(|original| _ = start(&mut stage, original));
        assert_eq!(stage.hits(0..5), 5);
    }
}

#[test]
fn drained_disks_backups_displace_neither_of_two_copies_on_the_originals() {
    for order in [[2, 3, 0, 1], [2, 0, 3, 1], [0, 2, 1, 3], [0, 1, 2, 3]] {
        let mut stage = Stage::with_nodes(2);
        save(&mut stage, 0, SMALL, 2);
        (2..4u128).for_each(|id| stage.add_node(id.into()));
        let backups = [0, 1, 2, 3].map(|id| back_up(&mut stage, id));
        for on in [true, false] {
            (0..2u128).for_each(|id| _ = stage.admin(AdminRequest::Drain { namespace: id.into(), on }));
            stage.pass_ms(3000);
        }
        // The fuller disks' copies would be the surplus ones.
        for key in 1..8 {
            let later = Reserve { copies: 2, avoid: vec![0.into(), 1.into()], ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &later);
        }
        let mut originals = [0, 1, 2, 3].map(|id| Some(stop(&mut stage, id)));
        // Nothing is repaired onto a backup.
        let restored =
            backups.map(|File(id, node)| start(&mut stage, File(id, FakeNode { refuses_copies: true, ..node })));
        assert_eq!(readable_copies(&mut stage, 0), 2);
        order.into_iter().for_each(|at| _ = swap(&mut stage, restored[at], originals[at].take().unwrap()));
        assert_eq!(readable_copies(&mut stage, 0), 2, "{order:?}");
    }
}

#[test]
fn a_copy_that_nothing_needs_is_released() {
    let mut stage = Stage::with_nodes(1);
    (0..5).for_each(|key| save(&mut stage, key, SMALL, 1));
    stage.add_node(1.into());
    let backup = back_up(&mut stage, 0);
    drain(&mut stage, 0);
    swap(&mut stage, 0, backup);
    assert_eq!((stage.hits(0..5), stage.namespace(0).objects, stage.node(0).copies.len()), (5, 0, 0));
}

#[test]
fn a_torn_backup_costs_the_original_nothing() {
    for configure in SNAPSHOTS_OR_NOT {
        let mut stage = Stage::new(1, configure);
        stage.put(0);
        let backup = back_up(&mut stage, 0);
        stage.put(1);
        let (restored, original) = swap(&mut stage, 0, backup);
        let (FakeNode { link, copies, .. }, mount) =
            (stage.node(restored).clone(), stage.namespace(restored).generation);
        let lost = NodeMessage::Lost { mount, tenant: tenant(), key: 0.into(), copy: copies[0], is_corrupt: true };
        stage.send(link, ToMaster::Node(restored.into(), lost));
        assert_eq!(stage.find(0), Found::Hidden);
        swap(&mut stage, restored, original);
        assert_eq!(stage.hits(0..2), 2);
    }
}

#[test]
fn an_adoption_of_many_pages_goes_on_past_a_new_link_or_a_new_primary_at_any_step() {
    const OBJECTS: u128 = 3 * COPIES_PER_DESCRIBE as u128;
    for (turns, is_failover) in (0..24).flat_map(|turns| [(turns, false), (turns, true)]) {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), 1000 * 4096, 1000);
        (0..OBJECTS).for_each(|key| save(&mut stage, key, SMALL, 1));
        let mut node = stop(&mut stage, 0).1;
        (node.former, node.mount.replaces, node.link) = (0.into(), None, ConnectionId(5));
        stage.master.connected(node.link, Principal::Node);
        stage.master.receive(
            Time(stage.now),
            node.link,
            ToMaster::Node(1.into(), NodeMessage::Mount(node.mount.clone())),
        );
        stage.nodes.insert(1.into(), node);
        // Makes the old id's grants past ones, as its file's refusal would.
        stage.hold_jobs = true;
        stage.pass_ms(11_000);
        stage.hold_jobs = false;
        std::mem::take(&mut stage.held).into_iter().for_each(|job| stage.master.finished(Time(stage.now), job.run()));
        (0..turns).for_each(|_| _ = stage.turn());
        if is_failover {
            stage.restart();
        } else {
            stage.master.closed(ConnectionId(5));
            stage.connect(1.into());
        }
        stage.pass_ms(1000);
        // The old id is the only witness, so a new primary serves nothing.
        assert_eq!(
            (stage.namespace(1).objects, stage.node(1).copies.len()),
            (OBJECTS as u64, OBJECTS as usize),
            "{turns}"
        );
    }
}

/// B480.
#[test]
fn a_drained_original_costs_its_backup_nothing_that_it_has_adopted() {
    for configure in SNAPSHOTS_OR_NOT {
        let mut stage = one_disk_and_witnesses(configure);
        (0..5).for_each(|key| save(&mut stage, key, SMALL, 1));
        stage.add_node(1.into());
        let backup = back_up(&mut stage, 0);
        drain(&mut stage, 0);
        stop(&mut stage, 1);
        let (id, original) = swap(&mut stage, 0, backup);
        stage.pass_ms(11_000);
        assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
        let backup = stop(&mut stage, id);
        assert_eq!((start(&mut stage, backup), stage.hits(0..5)), (0, 5));
        stage.restart();
        stage.pass_ms(11_000);

        let (id, backup) = swap(&mut stage, 0, original);
        assert_eq!((swap(&mut stage, id, backup).0, stage.hits(0..5)), (0, 5));
    }
}

#[test]
fn what_a_copy_adopts_during_a_roll_call_stays_hidden_and_no_witness_is_forgotten_meanwhile() {
    let mut stage = one_disk_and_witnesses(|_| {});
    (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
    let backup = back_up(&mut stage, 0);
    save(&mut stage, 4, SMALL, 1);
    let [_, first, second] = [0, WITNESSES[0], WITNESSES[1]].map(|id| stop(&mut stage, id));
    stage.restart();
    stage.pass_ms(11_000);
    assert_ne!(start(&mut stage, backup), 0);
    for disk in [0, WITNESSES[0]] {
        assert!(matches!(stage.admin(AdminRequest::Forget(disk.into())), AdminReply::Refused(_)));
    }
    stage.pass_ms(3000);
    assert_eq!(stage.find(0), Found::Hidden);

    [first, second].into_iter().for_each(|file| _ = start(&mut stage, file));
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    assert_eq!((stage.hits(0..5), stage.master.catalog().records()), (4, 4));
}

#[test]
fn an_original_that_returns_with_a_bad_sector_in_its_index_loses_nothing() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let backup = back_up(&mut stage, 0);
    (1..3).for_each(|key| _ = stage.put(key));
    let (restored, mut original) = swap(&mut stage, 0, backup);
    let unread = original.1.copies.pop().unwrap();
    original.1.has_unread_index = true;
    assert_eq!((swap(&mut stage, restored, original).0, stage.hits(0..2), stage.find(2)), (0, 2, Found::Hidden));
    let mut original = stop(&mut stage, 0);
    original.1.copies.push(unread);
    original.1.has_unread_index = false;
    assert_eq!((start(&mut stage, original), stage.hits(0..3)), (0, 3));
}

/// B1304.
#[test]
fn the_report_decides_on_the_writes_that_a_mount_had_no_room_to_list() {
    let mut stage = one_disk_and_witnesses(|_| {});
    let [first, _slow, third, last] = [0, 1, 2, 3].map(|key| stage.put(key).generation);
    let cut_short = |File(id, mut node): File| {
        let (later, unlisted) = (Generations(vec![last, last]), Some((first, third)));
        node.mount.newest = Newest { whole_through: Some(ExtentGeneration(1)), later, unlisted, ..node.mount.newest };
        File(id, node)
    };
    let mut backup = cut_short(back_up(&mut stage, 0));
    backup.1.copies.remove(1);
    let current = cut_short(stop(&mut stage, 0));
    assert_eq!((start(&mut stage, current), stage.hits(0..4)), (0, 4));

    let (restored, original) = swap(&mut stage, 0, backup);
    assert_eq!((restored != 0, stage.hits(0..4)), (true, 3));
    assert_eq!((swap(&mut stage, restored, original).0, stage.hits(0..4)), (0, 4));
}

/// B481.
#[test]
fn a_damaged_copy_that_lacks_no_write_costs_the_original_nothing() {
    let mut stage = one_disk_and_witnesses(|_| {});
    (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
    let mut backup = back_up(&mut stage, 0);
    backup.1.mount.newest.is_copy = true;
    backup.1.copies.truncate(1);
    let (restored, original) = swap(&mut stage, 0, backup);
    assert_eq!(stage.hits(0..4), 1);
    let (id, _) = swap(&mut stage, restored, original);
    assert_eq!((id, stage.hits(0..4)), (0, 4));
}

/// B1015.
#[test]
fn what_an_unread_index_of_a_backup_lists_is_neither_cleared_nor_written_over() {
    for is_drained in [false, true] {
        let mut stage = one_disk_and_witnesses(|_| {});
        // To a node, the id zero means none.
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.add_node(1.into());
        (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
        let mut backup = back_up(&mut stage, 1);
        save(&mut stage, 4, SMALL, 1);
        if is_drained {
            stage.add_node(2.into());
            drain(&mut stage, 1);
            stop(&mut stage, 2);
        }
        let unread = backup.1.copies.split_off(2);
        backup.1.has_unread_index = true;
        let (id, _) = swap(&mut stage, 1, backup);
        assert_eq!((stage.hits(0..5), stage.find(3)), (2, Found::Hidden));

        let node = stage.node(id).clone();
        stage.send(node.link, ToMaster::Node(id.into(), node.index_unreadable(node.mount.replaces.unwrap())));
        assert!(stage.node(id).has_unread_index);
        if !is_drained {
            (10..20).for_each(|key| save(&mut stage, key, SMALL, 1));
            let written = &stage.node(id).described;
            let places = std::collections::BTreeSet::from_iter(written.iter().map(|copy| copy.extents[0].offset));
            assert_eq!((written.len(), places.len()), (14, 14));
        }
        stage.node(id).has_unread_index = false;
        stage.node(id).copies.splice(2..2, unread);
        stage.restart_node(id.into());
        stage.pass_ms(3000);
        assert_eq!(stage.hits(0..4), 4);
    }
}

/// B1762.
#[test]
fn a_drained_disk_that_is_moved_by_copying_stays_drained() {
    let mut stage = Stage::with_nodes(3);
    stage.admin(AdminRequest::Drain { namespace: 1.into(), on: true });
    for (id, is_drained) in [(1, true), (2, false)] {
        let mut copy = stop(&mut stage, id);
        copy.1.mount.newest.is_copy = true;
        let new = start(&mut stage, copy);
        assert!(new != id && stage.namespace(new).draining == is_drained);
    }
}

/// B1765.
#[test]
fn the_original_of_a_moved_disk_is_refused_unless_it_has_something_to_add() {
    for lacks_one in [false, true] {
        let mut stage = one_disk_and_witnesses(|_| {});
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.add_node(1.into());
        (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
        let mut copy = back_up(&mut stage, 1);
        copy.1.mount.newest.is_copy = true;
        copy.1.copies.truncate(4 - usize::from(lacks_one));
        let (_, original) = swap(&mut stage, 1, copy);
        start(&mut stage, original);
        assert_eq!((stage.hits(0..4), stage.node(1).refusal), (4, (!lacks_one).then_some(MountRefusal::InUse)));
        if !lacks_one {
            stop(&mut stage, 1);
            stage.pass_ms(11_000);
            stage.admin(AdminRequest::Forget(1.into()));
            assert_eq!(stage.hits(0..4), 4);
        }
    }
}

/// B1765.
#[test]
fn an_original_that_starts_while_its_moved_disk_is_away_takes_nothing_from_that() {
    for retires_original in [true, false] {
        let mut stage = one_disk_and_witnesses(|_| {});
        (0..4).for_each(|key| save(&mut stage, key, SMALL, 1));
        let mut copy = back_up(&mut stage, 0);
        copy.1.mount.newest.is_copy = true;
        let (moved, original) = swap(&mut stage, 0, copy);
        let (_, copy) = swap(&mut stage, moved, original);
        start(&mut stage, copy);
        stage.pass_ms(60_000);
        remove(&mut stage, 3);
        let retired = if retires_original { 0 } else { moved };
        stop(&mut stage, retired);
        stage.pass_ms(11_000);
        stage.admin(AdminRequest::Forget(retired.into()));
        assert_eq!((stage.hits(0..3), stage.hits(3..4)), (3, 0));
    }
}

/// Disk 0 has 400 objects, and runs beside a copy of its file. Gives the copy's id.
fn beside_its_copy(configure: fn(&mut kvkeep_master::Config), kept: u128) -> (Stage, u128) {
    let mut stage = Stage::new(0, configure);
    stage.add_disk(0.into(), 500 * 4096, 1 << 16);
    for id in WITNESSES {
        stage.add_node(id.into());
        stage.node(id).mount.disk.write_budget = Some(0);
        stage.restart_node(id.into());
    }
    (0..400).for_each(|key| save(&mut stage, key, SMALL, 1));
    assert!(kept == 0 || u128::from(stage.keep(0..kept)) == kept);
    let mut copy = back_up(&mut stage, 0);
    (copy.1.mount.newest.is_copy, copy.1.mount.disk.host) = (true, "elsewhere".into());
    let (moved, original) = swap(&mut stage, 0, copy);
    let (_, copy) = swap(&mut stage, moved, original);
    start(&mut stage, copy);
    assert_eq!(stage.master.catalog().records(), 800);
    (stage, moved)
}

/// B1968.
#[test]
fn what_a_disk_shares_with_its_copy_goes_before_any_object() {
    for (others, is_restarted, in_prompts) in [(0, false, false), (0, true, true), (3, true, false), (3, false, true)] {
        let (mut stage, _) = beside_its_copy(|_| {}, 0);
        (1..=others).for_each(|id: u128| stage.add_disk(id.into(), 500 * 4096, 1 << 16));
        is_restarted.then(|| (stage.restart(), stage.pass_ms(3000)));
        let end = 900 + 450 * others;
        for first in (400..end).step_by(10) {
            for key in first..first + 10 {
                let mut put = stage.wanted(key, SMALL);
                let (parent, depth) = ((key > first).then(|| (key - 1).into()), (key - first) as u16);
                put.objects[0].link = in_prompts.then_some(Link { parent, depth, is_last: key == first + 9 });
                stage.save(CLIENT, &put);
            }
            stage.pass_ms(50);
        }
        assert_eq!(stage.hits(0..end), end as usize, "beside {others} disks");
    }
}

#[test]
fn a_kept_object_stays_on_a_disk_and_its_copy_until_the_keep_ends() {
    for retires_original in [true, false] {
        let (mut stage, moved) = beside_its_copy(|_| {}, 100);
        stage.flood(3000);
        let retired = if retires_original { 0 } else { moved };
        stop(&mut stage, retired);
        stage.pass_ms(11_000);
        stage.admin(AdminRequest::Forget(retired.into()));
        assert_eq!(stage.hits(0..100), 100);
    }
}

/// B1968.
#[test]
fn at_the_record_limit_an_original_gives_up_what_it_shares_with_its_copy() {
    let (mut stage, moved) = beside_its_copy(|config| config.max_records = 850, 0);
    (400..700).for_each(|key| save(&mut stage, key, SMALL, 1));
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..700), stage.master.catalog().records()), (700, 850));
    assert!((0..400).all(|key| stage.homes(key).contains(&moved.into())));
}

/// B2101.
#[test]
fn a_restored_file_keeps_an_object_whose_spare_is_on_a_lent_disk() {
    use crate::prompts::LENT;
    let mut stage = one_disk_and_witnesses(|_| {});
    save(&mut stage, 0, SMALL, 1);
    let backup = back_up(&mut stage, 0);
    save(&mut stage, 1, SMALL, 1);
    stage.lend();
    (stage.node(0).most_read, stage.node(0).load.send) = (vec![(0, 100)], used(200));
    stage.pass_ms(10_000);
    assert!(stage.homes(0).contains(&LENT.into()));
    let (restored, _) = swap(&mut stage, 0, backup);
    stage.pass_ms(11_000);
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    stage.pass_ms(5000);
    stop(&mut stage, LENT);
    stage.pass_ms(11_000);
    assert_eq!(stage.homes(0), [restored.into()]);
}

/// B2180 and B2190. A keep counts a spare as its copy on a node, before the move or after it.
#[test]
fn a_restored_file_keeps_its_spare_of_an_object_that_is_on_a_lent_disk() {
    use crate::prompts::LENT;
    for is_kept in [false, true] {
        let mut stage = one_disk_and_witnesses(|_| {});
        stage.lend();
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(0, SMALL) };
        stage.save(CLIENT, &own);
        (stage.node(LENT).most_read, stage.node(LENT).load.send) = (vec![(0, 100)], used(200));
        stage.pass_ms(10_000);
        assert!(stage.homes(0).contains(&0.into()));
        if is_kept {
            assert_eq!(stage.keep(0..1), 1);
        }
        (stage.node(LENT).most_read, stage.node(LENT).load) = Default::default();
        let backup = back_up(&mut stage, 0);
        let later = Reserve { avoid: vec![LENT.into(), 100.into(), 101.into()], ..stage.wanted(1, SMALL) };
        stage.save(CLIENT, &later);
        let (restored, _) = swap(&mut stage, 0, backup);
        assert!(restored != 0);
        assert!(stage.homes(0).contains(&restored.into()));

        // B2162. It is still a spare, and so goes before any object, unless a keep counts on it.
        stage.admin(AdminRequest::Forget(0.into()));
        for key in 1000..1064 - u128::from(is_kept) {
            let put = Reserve { avoid: later.avoid.clone(), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
        assert_eq!(stage.homes(0).contains(&restored.into()), is_kept);
        assert_eq!(stage.master.catalog().extras().count(), usize::from(is_kept));
    }
}
