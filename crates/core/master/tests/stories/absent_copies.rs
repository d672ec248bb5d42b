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
fn a_drain_waits_for_an_unreadable_copy_and_not_for_one_that_its_disk_lacks() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| _ = stage.put(key));
    stage.node(0).copies.pop();
    stage.restart_node(0.into());
    let copy = stage.node(0).copies[1];
    tried(&mut stage, 0, 1, copy, false);
    stage.add_node(1.into());
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, stage.find(1)), (1, Found::Hidden));
    assert!(is_named(&stage, "copies_stuck"));

    tried(&mut stage, 0, 1, copy, true);
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..2)), (0, 2));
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
        stage.save(CLIENT, &pinned)[0].generation
    };
    let newest = (0..5).map(&mut pin).max().unwrap();
    swap(&mut stage, vec![(0, Vec::new())]);
    stage.restart();
    let original = ConnectionId(900);
    stage.master.connected(original, Principal::Node);
    for _ in 0..10 {
        stage.send(original, ToMaster::Node(0.into(), NodeMessage::Lingering { address: "original:1".into(), newest }));
        stage.pass_ms(200);
    }
    assert_eq!(stage.namespace(0).objects, 5);
    (100..1000).for_each(|key| _ = (stage.put(key), stage.pass_ms(10)));
    assert_eq!(stage.hits(0..5), 5, "they keep their pins");
}

/// Saves the key, and gives its index entry.
fn put_and_describe(stage: &mut Stage, key: u128) -> HeldCopy {
    let reserve = stage.wanted(key, SMALL);
    let grant = stage.save(CLIENT, &reserve).remove(0);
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
