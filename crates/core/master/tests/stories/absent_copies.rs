//! A copy that its disk can't produce keeps its record and its range, and is served again if it returns.

use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, *};

use crate::stage::*;

fn tell(stage: &mut Stage, node: u128, message: impl FnOnce(MountGeneration) -> NodeMessage) {
    let (link, mount) = (stage.node(node).link, stage.namespace(node).generation);
    stage.send(link, ToMaster::Node(node.into(), message(mount)));
}

fn tried(stage: &mut Stage, node: u128, key: u128, copy: CopyId, is_readable: bool) {
    tell(stage, node, |mount| NodeMessage::Tried { mount, tenant: tenant(), key: key.into(), copy, is_readable });
}

fn remove(stage: &mut Stage, key: u128, expected: Removed) {
    let key = key.into();
    let held = stage.try_ask(CLIENT, Request::Remove { key, object: None });
    let Some(Reply::Removed(Removed::Holds(object))) = held else { panic!("{held:?}") };
    let answer = stage.try_ask(CLIENT, Request::Remove { key, object: Some(object) });
    assert_eq!(answer, Some(Reply::Removed(expected)));
}

fn is_named(stage: &Stage, kind: &str) -> bool {
    stage.master.status().problems.iter().any(|problem| problem.kind == kind)
}

#[test]
fn an_unreadable_copy_is_unavailable_until_it_returns_or_a_put_replaces_it() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| _ = stage.put(key));
    let copies = stage.node(0).copies.clone();
    (0..2).for_each(|key| tried(&mut stage, 0, key, copies[key as usize], false));
    stage.restart();
    stage.pass_ms(1000);
    assert_eq!((stage.find(0), stage.find(1), stage.hits(2..3)), (Found::Hidden, Found::Hidden, 1));
    assert!(is_named(&stage, "objects_unreadable"));

    stage.put(1);
    (0..2).for_each(|key| tried(&mut stage, 0, key, copies[key as usize], true));
    assert_eq!(stage.hits(0..3), 3);
    assert!(matches!(stage.find(1), Found::Hit(stored) if stored.object != copies[1].object));
    assert!(!is_named(&stage, "objects_unreadable"));
}

#[test]
fn what_an_older_copy_lacks_returns_with_the_original_unless_it_was_removed_or_replaced() {
    let snapshots_often = |config: &mut kvkeep_master::Config| config.consensus.snapshot_after_bytes = 1;
    for configure in [|_: &mut _| {}, snapshots_often] as [fn(&mut _); 2] {
        let mut stage = Stage::new(1, configure);
        let grants = Vec::from_iter((0..10).map(|key| stage.put(key)));
        let original = stage.node(0).copies.clone();
        stage.node(0).copies.truncate(4);
        stage.restart_node(0.into());
        // A reader has held this location.
        tell(&mut stage, 0, |mount| NodeMessage::Lost {
            mount,
            tenant: tenant(),
            key: 4.into(),
            copy: original[4],
            is_corrupt: false,
        });
        remove(&mut stage, 8, Removed::Miss);
        stage.put(9);
        for key in 100..130 {
            let range = stage.put(key).extents[0];
            assert!(grants[..8].iter().all(|grant| !grant.extents[0].overlaps(range)));
        }
        stage.pass_ms(3000);
        stage.restart();
        assert!((4..9).all(|key| stage.find(key) == Found::Miss));

        stage.node(0).copies = original;
        stage.restart_node(0.into());
        assert_eq!((stage.hits(0..8), stage.find(8), stage.find(9)), (8, Found::Miss, Found::Miss));
    }
}

#[test]
fn what_an_unread_index_may_name_is_unavailable_and_no_miss() {
    let mut stage = Stage::with_nodes(1);
    (0..4).for_each(|key| _ = stage.put(key));
    stage.node(0).reports = false;
    stage.restart_node(0.into());
    let copies = Generations(stage.node(0).copies[..3].iter().map(|copy| copy.generation).collect());
    tell(&mut stage, 0, |mount| NodeMessage::IndexUnreadable { mount });
    tell(&mut stage, 0, |mount| NodeMessage::Report { mount, from: 0, copies, next: None });
    assert_eq!((stage.hits(0..3), stage.find(3)), (3, Found::Hidden));

    let may_clear = |stage: &mut Stage| {
        let (link, mount) = (stage.node(0).link, stage.namespace(0).generation);
        let node = stage.nodes.remove(&0.into()).unwrap();
        stage.send(link, ToMaster::Node(0.into(), NodeMessage::IndexUnreadable { mount }));
        stage.nodes.insert(0.into(), node);
        stage.unobeyed.contains(&(0.into(), NodeOrder::ClearUnread { mount }))
    };
    assert!(!may_clear(&mut stage));
    stage.put(3);
    assert!(may_clear(&mut stage));
}

#[test]
fn a_purge_of_another_tenant_spares_the_ranges_of_unreadable_copies() {
    let mut stage = Stage::with_nodes(1);
    let grants = [0, 1].map(|key| stage.put(key));
    let copy = stage.node(0).copies[1];
    tried(&mut stage, 0, 1, copy, false);
    // Its orders are now only noted.
    stage.nodes.clear();
    stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(TenantId::of("other"))));
    stage.pass_ms(700);
    let spared = |(_, order): &(_, NodeOrder)| {
        if let NodeOrder::Erase { spared, .. } = order { Some(spared.clone()) } else { None }
    };
    assert_eq!(stage.unobeyed.iter().find_map(spared), Some(grants[1].extents.to_vec()));
}

#[test]
fn a_purge_that_spared_ranges_returns_and_is_unfinished_until_they_are_erased_too() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let copy = stage.node(0).copies[0];
    tried(&mut stage, 0, 0, copy, false);
    stage.node(0).has_unread_index = true;
    assert_eq!(stage.admin(AdminRequest::Purge(TenantId::of("other"))), AdminReply::Done);
    stage.pass_ms(1000);
    assert!(is_named(&stage, "purge_unfinished"));
    remove(&mut stage, 0, Removed::Done);
    stage.pass_ms(1000);
    assert!(!is_named(&stage, "purge_unfinished"));
}

#[test]
fn an_absent_copy_of_two_is_made_again_even_if_only_its_own_disk_can_take_it() {
    for (nodes, is_lacking) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut stage = Stage::with_nodes(nodes);
        let reserve = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
        let home = stage.save(CLIENT, &reserve)[0].namespace;
        let node = (0..nodes).find(|&node| home == node.into()).unwrap();
        let copy = stage.node(node).copies[0];
        if is_lacking {
            stage.node(node).copies.clear();
            stage.restart_node(home);
        } else {
            tried(&mut stage, node, 0, copy, false);
        }
        stage.pass_ms(2000);
        let Found::Hit(stored) = stage.find(0) else { panic!() };
        assert_eq!((stored.copies.len(), stored.has_hidden_copies), (2, false));
        assert!(!stage.node(node).copies.contains(&copy));
    }
}

#[test]
fn a_drain_waits_for_an_unreadable_copy_and_for_the_only_one_that_its_disk_lacks() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| _ = stage.put(key));
    let lacking = stage.node(0).copies.pop().unwrap();
    stage.restart_node(0.into());
    let copy = stage.node(0).copies[1];
    tried(&mut stage, 0, 1, copy, false);
    stage.add_node(1.into());
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, stage.find(1)), (2, Found::Hidden));
    assert!(is_named(&stage, "copies_stuck"));

    tried(&mut stage, 0, 1, copy, true);
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..3)), (1, 2));
    assert!(is_named(&stage, "objects_lacking") && !is_named(&stage, "copies_stuck"));

    swap(&mut stage, vec![(0, vec![lacking])]);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..3)), (0, 3));
    assert!(!is_named(&stage, "objects_lacking"));
}

#[test]
fn a_drain_does_not_wait_for_a_lacking_copy_that_another_disk_serves() {
    let mut stage = Stage::with_nodes(2);
    (0..5).for_each(|key| save_twice(&mut stage, key));
    stage.node(0).refuses_copies = true;
    swap(&mut stage, vec![(0, Vec::new())]);
    stage.add_node(2.into());
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    for _ in 0..300 {
        assert!(!is_named(&stage, "objects_lacking"));
        stage.pass_ms(10);
    }
    assert!(stage.namespace(0).objects == 0 && (0..5).all(|key| readable_copies(&mut stage, key) == 2));
}

#[test]
fn a_drain_keeps_a_lacking_copy_whose_twin_has_just_died() {
    for dead_for_ms in [0, 2000] {
        let mut stage = Stage::with_nodes(2);
        (0..5).for_each(|key| save_twice(&mut stage, key));
        (2..5u128).for_each(|node| stage.add_node(node.into()));
        stage.pass_ms(3000);
        stage.nodes.remove(&1.into());
        (2..5).chain([0]).for_each(|node| stage.node(node).refuses_copies = true);
        stage.pass_ms(dead_for_ms);
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        let original = swap(&mut stage, vec![(0, Vec::new())]);
        stage.pass_ms(20_000);
        assert!(stage.namespace(0).objects == 5 && is_named(&stage, "objects_lacking"));

        (2..5).for_each(|node| stage.node(node).refuses_copies = false);
        swap(&mut stage, original);
        assert!(stage.namespace(0).objects == 0 && (0..5).all(|key| readable_copies(&mut stage, key) == 2));
    }
}

#[test]
fn a_draining_clone_passes_on_what_its_original_hands_it() {
    // Small ones, ones that need their own ranges, and ones with a second copy that is lacking too.
    for (count, size, copies) in [(40, SMALL, 1), (3, BLOCKS * 2 / 7 * SMALL, 1), (40, SMALL, 2)] {
        let mut stage = Stage::with_nodes(copies.into());
        let mut original = Vec::new();
        for key in 0..count {
            let reserve = Reserve { copies, ..stage.wanted(key, size) };
            let held = save_and_describe(&mut stage, &reserve);
            original.push(HeldCopy { generation: stage.node(0).copies[key as usize].generation, ..held });
        }
        swap(&mut stage, (0..copies.into()).map(|node| (node, Vec::new())).collect());
        (2..4u128).for_each(|node| stage.add_node(node.into()));
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(3000);
        assert!(stage.linger(0, &original, 10_000));
        stage.pass_ms(3000);
        assert_eq!((stage.namespace(0).objects, stage.master.status().totals.evicted), (0, 0));
        assert!((0..count).all(|key| readable_copies(&mut stage, key) == copies.into()), "{count} {copies}");
    }
}

#[test]
fn an_unreadable_copy_goes_once_it_is_found_corrupt_and_not_for_being_unlisted() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let copy = stage.node(0).copies[0];
    tried(&mut stage, 0, 0, copy, false);
    for (is_corrupt, found) in [(false, Found::Hidden), (true, Found::Miss)] {
        tell(&mut stage, 0, |mount| NodeMessage::Lost { mount, tenant: tenant(), key: 0.into(), copy, is_corrupt });
        stage.pass_ms(1000);
        assert_eq!((stage.find(0), is_named(&stage, "objects_unreadable")), (found, !is_corrupt));
    }
}

#[test]
fn a_file_that_was_displaced_during_a_purge_is_erased_when_it_returns() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(tenant())));
    stage.pass_ms(2000);
    let below = std::mem::take(&mut stage.node(0).mount.erased_below);
    stage.restart_node(0.into());
    stage.pass_ms(2000);
    assert!(below > ExtentGeneration(0) && stage.node(0).mount.erased_below == below);

    stage.restart_node(0.into());
    stage.nodes.clear();
    stage.pass_ms(700);
    assert!(!stage.unobeyed.iter().any(|(_, order)| matches!(order, NodeOrder::Erase { .. })));
}

/// Starts each of these nodes with another file, and gives the files that they had.
fn swap(stage: &mut Stage, files: Vec<(u128, Vec<CopyId>)>) -> Vec<(u128, Vec<CopyId>)> {
    files.iter().for_each(|&(node, _)| stage.master.closed(stage.nodes[&node.into()].link));
    let start = |(node, file): (u128, _)| {
        let earlier = std::mem::replace(&mut stage.node(node).copies, file);
        stage.restart_node(node.into());
        (node, earlier)
    };
    let earlier = files.into_iter().map(start).collect();
    stage.pass_ms(3000);
    earlier
}

fn readable_copies(stage: &mut Stage, key: u128) -> usize {
    if let Found::Hit(stored) = stage.find(key) { stored.copies.len() } else { 0 }
}

fn save_twice(stage: &mut Stage, key: u128) {
    let reserve = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
    stage.save(CLIENT, &reserve);
}

#[test]
fn the_originals_of_hosts_that_were_restored_in_turn_still_serve() {
    let snapshots_often = |config: &mut kvkeep_master::Config| config.consensus.snapshot_after_bytes = 1;
    for configure in [|_: &mut _| {}, snapshots_often] as [fn(&mut _); 2] {
        let mut stage = Stage::new(2, configure);
        (0..5).for_each(|key| save_twice(&mut stage, key));
        let mut files = [0, 1].map(|node| swap(&mut stage, vec![(node, Vec::new())])).concat();
        for node in 0..2 {
            let keys = Vec::from_iter((0..5).map(|key| (tenant(), key.into())));
            tell(&mut stage, node, |_| NodeMessage::Unread(keys));
        }
        remove(&mut stage, 4, Removed::Done);
        for _ in 0..3 {
            stage.restart();
            stage.pass_ms(3000);
            assert_eq!([0, 1, 2, 3, 4].map(|key| readable_copies(&mut stage, key)), [2, 2, 2, 2, 0]);
            files = swap(&mut stage, files);
        }
    }
}

#[test]
fn what_a_file_lacks_makes_way_for_its_repair_on_a_full_disk_and_does_not_pile_up() {
    for (objects, restores) in [(u128::from(BLOCKS) * 3 / 4, 2), (1, 30)] {
        let mut stage = Stage::with_nodes(2);
        (0..objects).for_each(|key| save_twice(&mut stage, key));
        for round in 0..restores {
            swap(&mut stage, vec![(round % 2, Vec::new())]);
            assert!((0..objects).all(|key| readable_copies(&mut stage, key) == 2));
            assert!(stage.namespace(0).objects + stage.namespace(1).objects <= objects as u64 * 10);
        }
    }
}

#[test]
fn a_primary_that_has_granted_nothing_yet_fetches_from_a_displaced_file() {
    let mut stage = Stage::with_nodes(1);
    let mut pin = |key| {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        save_and_describe(&mut stage, &pinned)
    };
    let original = Vec::from_iter((0..5).map(&mut pin));
    swap(&mut stage, vec![(0, Vec::new())]);
    stage.restart();
    assert!(stage.linger(0, &original, 2000));
    assert_eq!(stage.namespace(0).objects, 5);
    (100..1000).for_each(|key| _ = (stage.put(key), stage.pass_ms(10)));
    assert_eq!(stage.hits(0..5), 5, "they keep their pins");
}

fn put_and_describe(stage: &mut Stage, key: u128) -> HeldCopy {
    let reserve = stage.wanted(key, SMALL);
    save_and_describe(stage, &reserve)
}

/// Gives the first copy's index entry.
fn save_and_describe(stage: &mut Stage, reserve: &Reserve) -> HeldCopy {
    let grant = stage.save(CLIENT, reserve).remove(0);
    let identity = reserve.objects[0].identity;
    HeldCopy { tenant: tenant(), identity, generation: grant.generation, extents: grant.extents.to_vec() }
}

fn start_with(stage: &mut Stage, node: u128, file: &[&HeldCopy]) {
    stage.node(node).described = file.iter().copied().cloned().collect();
    let ids = file.iter().map(|copy| CopyId { generation: copy.generation, object: copy.identity.object });
    swap(stage, vec![(node, ids.collect())]);
}

/// Key 1 before it was moved, and after. Key 2 has then taken its first place.
fn moved_and_displaced(stage: &mut Stage) -> [HeldCopy; 3] {
    let gone = put_and_describe(stage, 0);
    let moved = put_and_describe(stage, 1);
    remove(stage, 0, Removed::Done);
    let later = put_and_describe(stage, 2);
    assert_eq!(later.extents, gone.extents);
    [HeldCopy { identity: moved.identity, ..gone }, moved, later]
}

#[test]
fn an_original_that_returns_with_a_bad_sector_in_its_index_loses_nothing() {
    let mut stage = Stage::with_nodes(1);
    let [before, moved, later] = moved_and_displaced(&mut stage);
    let unread = put_and_describe(&mut stage, 3);
    start_with(&mut stage, 0, &[&before]);
    stage.node(0).has_unread_index = true;
    start_with(&mut stage, 0, &[&moved, &later]);
    assert_eq!((stage.hits(1..3), stage.find(3)), (2, Found::Hidden));
    stage.node(0).has_unread_index = false;
    start_with(&mut stage, 0, &[&moved, &later, &unread]);
    assert_eq!(stage.hits(1..4), 3);
}

#[test]
fn a_torn_backup_costs_the_original_nothing() {
    let mut stage = Stage::with_nodes(1);
    let [before, moved, later] = moved_and_displaced(&mut stage);
    start_with(&mut stage, 0, &[&before]);
    let copy = stage.node(0).copies[0];
    for is_corrupt in [true, false] {
        tell(&mut stage, 0, |mount| NodeMessage::Lost { mount, tenant: tenant(), key: 1.into(), copy, is_corrupt });
    }
    assert_eq!(stage.find(1), Found::Miss);
    start_with(&mut stage, 0, &[&moved, &later]);
    assert_eq!(stage.hits(1..3), 2);
}

#[test]
fn a_drained_disks_backup_displaces_no_copy_of_the_other_disks_original() {
    for (is_other_restored, lacks_a_later_put) in [(false, true), (true, false), (true, true)] {
        let mut stage = Stage::with_nodes(1);
        let drained = put_and_describe(&mut stage, 0);
        stage.add_node(1.into());
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(3000);
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: false });
        // The fuller disk's copy would be the surplus one.
        for key in u128::from(!lacks_a_later_put)..8 {
            let later = Reserve { avoid: vec![u128::from(key == 0).into()], ..stage.wanted(key + 1, SMALL) };
            stage.save(CLIENT, &later);
        }
        let originals = [0, 1].map(|node| stage.node(node).copies.clone());
        if is_other_restored {
            start_with(&mut stage, 1, &[]);
        }
        start_with(&mut stage, 0, &[&drained]);
        for node in [1, 0] {
            stage.node(node).described.clear();
            swap(&mut stage, vec![(node, originals[node as usize].clone())]);
            stage.pass_ms(3000);
        }
        assert_eq!(stage.hits(0..1), 1, "{is_other_restored} {lacks_a_later_put}");
    }
}

#[test]
fn a_clone_fetches_an_object_whose_record_has_no_room_unless_that_passes_its_quota() {
    for quota_blocks in [2, 1] {
        let mut stage = Stage::with_nodes(1);
        let [before, moved, later] = moved_and_displaced(&mut stage);
        start_with(&mut stage, 0, &[&before]);
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(quota_blocks * 4096) });
        let original = [moved, later];
        assert!(stage.linger(0, &original, 2000));
        stage.restart();
        stage.pass_ms(1000);
        assert_eq!((stage.hits(1..3) as u64, stage.namespace(0).objects), (quota_blocks, quota_blocks));
        assert_eq!(stage.master.status().totals.evicted, 0);

        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: None });
        start_with(&mut stage, 0, &original.each_ref());
        assert_eq!(stage.hits(1..3), 2);
    }
}

#[test]
fn a_full_clone_fetches_objects_into_their_own_ranges() {
    let mut stage = Stage::with_nodes(1);
    let mut save = |key| {
        let large = stage.wanted(key, BLOCKS * 2 / 7 * SMALL);
        save_and_describe(&mut stage, &large)
    };
    let original = [0, 1, 2].map(&mut save);
    start_with(&mut stage, 0, &[]);
    assert!(stage.linger(0, &original, 5000));
    assert_eq!((stage.hits(0..3), stage.namespace(0).objects), (3, 3));
    start_with(&mut stage, 0, &original.each_ref());
    assert_eq!((stage.hits(0..3), stage.master.status().totals.evicted), (3, 0));
}

#[test]
fn a_file_that_describes_its_copies_falsely_is_dismissed_and_changes_nothing() {
    let mut stage = Stage::with_nodes(1);
    let [before, _, later] = moved_and_displaced(&mut stage);
    start_with(&mut stage, 0, &[&before]);
    let of_length = |length| HeldCopy { extents: vec![Extent { offset: 4096, length }], ..later.clone() };
    let of_another = HeldCopy { identity: before.identity, ..later.clone() };
    for false_entry in [0, 1, 8192, u64::MAX].map(of_length).into_iter().chain([of_another]) {
        assert!(stage.linger(0, &[false_entry], 2000));
        assert_eq!((stage.hits(1..3), stage.namespace(0).used), (1, 4096));
    }
}

#[test]
fn a_fetch_from_a_displaced_file_waits_for_the_write_budget() {
    let mut stage = Stage::with_nodes(1);
    let original = Vec::from_iter((0..20).map(|key| put_and_describe(&mut stage, key)));
    // A block every 30 s, and four at once.
    stage.node(0).mount.disk.write_budget = Some(4096 * 2 * 60 * 24);
    start_with(&mut stage, 0, &[]);
    assert!(!stage.linger(0, &original, 10_000));
    assert_eq!(stage.hits(0..20), 5);
    assert!(stage.linger(0, &original, 500_000));
    assert_eq!(stage.hits(0..20), 20);
}

#[test]
fn a_disk_is_named_until_it_has_erased_also_just_after_its_return_or_a_failover() {
    let mut stage = Stage::with_nodes(2);
    stage.master.closed(stage.nodes[&0.into()].link);
    let mut away = stage.nodes.remove(&0.into()).unwrap();
    stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(tenant())));
    stage.pass_ms(2000);
    away.erases = false;
    stage.nodes.insert(0.into(), away);
    for event in [|stage| stage.restart_node(0.into()), Stage::restart] as [fn(&mut Stage); 2] {
        event(&mut stage);
        for _ in 0..100 {
            assert!(is_named(&stage, "purge_unfinished"));
            stage.pass_ms(10);
        }
    }
    stage.node(0).erases = true;
    stage.pass_ms(1000);
    assert!(!is_named(&stage, "purge_unfinished"));
}

#[test]
fn a_torn_backup_that_lacks_nothing_else_costs_the_original_nothing() {
    let snapshots_often = |config: &mut kvkeep_master::Config| config.consensus.snapshot_after_bytes = 1;
    for configure in [|_: &mut _| {}, snapshots_often] as [fn(&mut _); 2] {
        let mut stage = Stage::new(1, configure);
        let [before, moved, _] = moved_and_displaced(&mut stage);
        remove(&mut stage, 2, Removed::Done);
        start_with(&mut stage, 0, &[&before]);
        stage.restart();
        start_with(&mut stage, 0, &[&before]);
        let copy = stage.node(0).copies[0];
        tell(&mut stage, 0, |mount| NodeMessage::Lost {
            mount,
            tenant: tenant(),
            key: 1.into(),
            copy,
            is_corrupt: true,
        });
        assert_eq!(stage.find(1), Found::Miss);
        start_with(&mut stage, 0, &[&moved]);
        assert_eq!(stage.hits(1..2), 1);
    }
}

#[test]
fn drained_disks_backups_displace_neither_of_two_copies_on_the_originals() {
    for order in [[2, 3, 0, 1], [2, 0, 3, 1], [0, 2, 1, 3], [0, 1, 2, 3]] {
        let mut stage = Stage::with_nodes(2);
        let reserve = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
        let drained = save_and_describe(&mut stage, &reserve);
        let backups =
            [0, 1].map(|node| HeldCopy { generation: stage.node(node).copies[0].generation, ..drained.clone() });
        (2..4u128).for_each(|node| stage.add_node(node.into()));
        for on in [true, false] {
            (0..2u128).for_each(|node| _ = stage.admin(AdminRequest::Drain { namespace: node.into(), on }));
            stage.pass_ms(3000);
        }
        // The backups lack a put, and the fuller disks' copies would be the surplus ones.
        for key in 1..8 {
            let avoid = Vec::from(if key == 1 { [2u128, 3] } else { [0, 1] }.map(Into::into));
            let later = Reserve { copies: 2, avoid, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &later);
        }
        let originals = [0, 1, 2, 3].map(|node| stage.node(node).copies.clone());
        // Nothing is repaired onto a backup.
        (0..4).for_each(|node| stage.node(node).refuses_copies = true);
        (2..4).for_each(|node| start_with(&mut stage, node, &[]));
        (0..2).for_each(|node| start_with(&mut stage, node, &[&backups[node as usize]]));
        assert_eq!(stage.hits(0..1), 1);
        for node in order {
            stage.node(node).described.clear();
            swap(&mut stage, vec![(node, originals[node as usize].clone())]);
        }
        assert_eq!(readable_copies(&mut stage, 0), 2, "{order:?}");
    }
}

/// Key 0 has a copy on each of two nodes, and takes most of each. Both are restored from before. Gives the originals.
fn large_object_that_both_disks_lack() -> (Stage, [HeldCopy; 2]) {
    let mut stage = Stage::with_nodes(2);
    let reserve = Reserve { copies: 2, ..stage.wanted(0, BLOCKS * 3 / 5 * SMALL) };
    let first = save_and_describe(&mut stage, &reserve);
    let originals = [0, 1].map(|node| HeldCopy { generation: stage.node(node).copies[0].generation, ..first.clone() });
    swap(&mut stage, vec![(0, Vec::new()), (1, Vec::new())]);
    assert_eq!(stage.find(0), Found::Miss);
    (stage, originals)
}

#[test]
fn a_purge_that_is_done_in_part_stops_sparing_the_ranges_that_no_record_needs() {
    let mut stage = Stage::with_nodes(1);
    let grants = [0, 1].map(|key| stage.put(key));
    let copies = stage.node(0).copies.clone();
    tried(&mut stage, 0, 0, copies[0], false);
    stage.node(0).has_unread_index = true;
    assert_eq!(stage.admin(AdminRequest::Purge(TenantId::of("other"))), AdminReply::Done);
    tried(&mut stage, 0, 1, copies[1], false);
    remove(&mut stage, 0, Removed::Done);
    // Its orders are now only noted.
    stage.nodes.clear();
    stage.pass_ms(700);
    let spared = |(_, order): &(_, NodeOrder)| {
        if let NodeOrder::Erase { spared, .. } = order { Some(spared.clone()) } else { None }
    };
    assert_eq!(stage.unobeyed.iter().rev().find_map(spared), Some(grants[1].extents.to_vec()));
}

#[test]
fn originals_that_could_not_hand_a_large_object_over_bring_it_back() {
    for back in [&[0u128][..], &[1], &[0, 1]] {
        let (mut stage, originals) = large_object_that_both_disks_lack();
        (0..2).for_each(|node| _ = stage.linger(node, &[originals[node as usize].clone()], 5000));
        stage.pass_ms(3000);
        assert_eq!(stage.master.status().totals.evicted, 0);
        back.iter().for_each(|&node| start_with(&mut stage, node, &[&originals[node as usize]]));
        assert_eq!(readable_copies(&mut stage, 0), 2, "{back:?}");
    }
}

#[test]
fn either_original_still_serves_a_large_object_that_could_not_be_fetched() {
    for back in [0, 1] {
        let (mut stage, originals) = large_object_that_both_disks_lack();
        stage.node(0).refuses_copies = true;
        assert!(stage.linger(0, &originals[..1], 5000));
        assert_eq!(stage.find(0), Found::Miss);
        stage.node(0).refuses_copies = false;
        start_with(&mut stage, back, &[&originals[back as usize]]);
        assert_eq!(readable_copies(&mut stage, 0), 2, "{back}");
    }
}
