//! A copy that its drive can't read keeps its record and its range, and is served again if it returns.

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
fn what_an_unread_index_may_name_is_unavailable_and_no_miss() {
    let mut stage = Stage::with_nodes(1);
    (0..4).for_each(|key| _ = stage.put(key));
    stage.node(0).reports = false;
    stage.restart_node(0.into());
    let copies = Generations(stage.node(0).copies[..3].iter().map(|copy| copy.generation).collect());
    tell(&mut stage, 0, |mount| NodeMessage::IndexUnreadable { mount, restored: None });
    tell(&mut stage, 0, |mount| NodeMessage::Report { mount, from: 0, copies, next: None });
    assert_eq!((stage.hits(0..3), stage.find(3)), (3, Found::Hidden));

    let may_clear = |stage: &mut Stage| {
        let (link, mount) = (stage.node(0).link, stage.namespace(0).generation);
        let node = stage.nodes.remove(&0.into()).unwrap();
        stage.send(link, ToMaster::Node(0.into(), NodeMessage::IndexUnreadable { mount, restored: None }));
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
fn a_drain_waits_for_an_unreadable_copy_and_not_for_one_that_damage_has_taken() {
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
    assert_eq!((stage.namespace(0).objects, stage.hits(0..3), stage.find(2)), (0, 2, Found::Miss));
    assert!(!is_named(&stage, "copies_stuck"));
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
