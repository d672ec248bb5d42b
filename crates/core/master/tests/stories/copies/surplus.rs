//! A copy is dropped only for a better one, and an object that lacks one is reported.

use super::*;

fn stand_on(stage: &mut Stage, disk: u128, host: &str) {
    (stage.node(disk).mount.disk.host, stage.node(disk).mount.path) = (host.into(), disk.to_string());
    stage.restart_node(disk.into());
}

/// Disk 0 is lent, and its 20 objects have spares on disk 1.
fn lender_with_spares(are_lent: bool) -> Stage {
    let mut stage = Stage::with_nodes(0);
    crate::witnesses::add_witness(&mut stage);
    stage.lent.extend([0u128, 1].into_iter().take(1 + usize::from(are_lent)).map(NamespaceId::from));
    stage.add_node(0.into());
    stage.pass_ms(2000);
    (0..20).for_each(|key| _ = stage.put(key));
    stage.add_disk(1.into(), 100 * 4096, 1000);
    read_hard(&mut stage, 0..20);
    stage.pass_ms(10_000);
    assert_eq!(with_copies(&mut stage, 0..20, 2), 20);
    stage
}

#[test]
fn a_new_primary_leaves_a_lender_its_objects_and_drops_their_spares_on_another() {
    let mut stage = lender_with_spares(true);
    stage.restart();
    stage.pass_ms(3000);
    stage.take_back_extras();
    // They may pass a quota by an eighth.
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).objects), [20, 2]);
}

#[test]
fn a_nodes_spares_of_lent_objects_go_when_a_quota_or_puts_need_their_room() {
    let mut stage = lender_with_spares(false);
    stage.take_back_extras();
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).objects), [20, 2]);
    let mut stage = lender_with_spares(false);
    (100..190).for_each(|key| _ = stage.put(key));
    assert_eq!((stage.hits(0..190), evicted(&stage)), (110, 0));
}

#[test]
fn a_drain_drops_no_copy_for_two_that_share_a_host() {
    let mut stage = Stage::with_nodes(2);
    stand_on(&mut stage, 0, "a");
    put_twice(&mut stage, 0..10);
    stage.add_node(2.into());
    stand_on(&mut stage, 2, "a");
    drain(&mut stage, 1);
    stage.end_slow_copies(2);
    stop(&mut stage, 0);
    stage.pass_ms(15_000);
    start(&mut stage, 0);
    stage.end_slow_copies(2);
    stage.pass_ms(3000);
    assert_eq!((stage.master.status().totals.copied, stage.namespace(1).objects), (10, 10));
}

#[test]
fn objects_whose_lent_copy_was_evicted_are_reported_until_there_is_room_to_repair_them() {
    let mut stage = Stage::with_nodes(4);
    lend(&mut stage);
    set_quota(&mut stage, 180);
    stage.leave_copies_short(|stage| lender_puts_twice(stage, 0..300));
    stage.pass_ms(1000);
    assert!(with_copies(&mut stage, 0..300, 1) > 0);
    assert_eq!(problems(&stage), ["copies_short"]);
    stage.restart();
    stage.pass_ms(3000);
    assert_eq!(problems(&stage), ["copies_short"]);
    for key in 0..300 {
        if let Found::Hit(stored) = stage.find(key)
            && stored.copies.len() == 2
        {
            stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
        }
    }
    stage.pass_ms(3000);
    assert_eq!((with_copies(&mut stage, 0..300, 1), problems(&stage)), (0, Vec::new()));
    assert!(with_copies(&mut stage, 0..300, 2) > 0);
}

#[test]
fn a_nodes_spare_is_not_dropped_for_a_lender_that_has_just_left() {
    let mut stage = lender_with_spares(false);
    stop(&mut stage, 0);
    stage.pass_ms(1500);
    (100..190).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..190) as u64 + evicted(&stage), 110);
}

#[test]
fn a_spare_is_not_dropped_for_a_node_that_has_just_stopped() {
    let mut stage = Stage::with_nodes(1);
    crate::witnesses::add_witness(&mut stage);
    (0..20).for_each(|key| _ = stage.put(key));
    stage.add_disk(1.into(), 100 * 4096, 1000);
    read_hard(&mut stage, 0..20);
    assert_eq!(with_copies(&mut stage, 0..20, 2), 20);
    stop(&mut stage, 0);
    stage.pass_ms(1500);
    (100..190).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..190) as u64 + evicted(&stage), 110);
}

/// B150.
#[test]
fn a_large_put_pays_for_the_repair_of_the_copies_that_it_evicted() {
    let mut stage = Stage::with_nodes(0);
    (0..3u128).for_each(|disk| stage.add_disk(disk.into(), 2000 * 4096, 10_000));
    put_twice(&mut stage, 0..4000);
    let hits = stage.hits(0..4000);
    for key in 9000..9003 {
        let large = Reserve { copies: 2, ..stage.wanted(key, 400 * SMALL) };
        assert!((0..100).any(|_| (stage.pass_ms(10), stage.reserve(CLIENT, &large)).1 != Reserved::Later));
        stage.save(CLIENT, &large);
        stage.pass_ms(1000);
        assert_eq!((with_copies(&mut stage, 0..4000, 1), problems(&stage)), (0, Vec::new()));
        assert_eq!(with_copies(&mut stage, key..key + 1, 2), 1);
    }
    assert!(hits - stage.hits(0..4000) <= 3 * 450);
}

/// B1976.
#[test]
fn a_keep_of_a_lenders_block_waits_for_a_node_if_its_spare_is_on_a_dormant_one() {
    let mut stage = lender_with_spares(false);
    stage.add_node(2.into());
    stage.node(2).slow_copies = Some(Vec::new());
    stop(&mut stage, 1);
    stage.pass_ms(15_000);
    assert_eq!(stage.keep(0..1), 0);
    stage.end_slow_copies(2);
    stage.node(2).slow_copies = None;
    stage.pass_ms(1000);
    assert_eq!(stage.keep(0..1), 1);
    assert!(stage.homes(0).contains(&2.into()));
}

#[test]
fn a_drained_disk_serves_its_old_copies_only_while_the_new_ones_are_away() {
    let mut stage = Stage::with_nodes(1);
    (0..20).for_each(|key| _ = stage.put(key));
    (1..3u128).for_each(|node| stage.add_node(node.into()));
    // So its file still lists them, as after a crash.
    stage.node(0).is_deaf = true;
    drain(&mut stage, 0);
    stage.pass_ms(3000);
    let away = stage.namespace(1).objects;
    assert!(stage.namespace(0).objects == 0 && away > 0);
    (stage.node(0).is_deaf, stage.node(2).slow_copies) = (false, Some(Vec::new()));
    stop(&mut stage, 1);
    stage.pass_ms(2000);
    stage.restart_node(0.into());
    stage.pass_ms(1000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..20)), (away, 20));
    start(&mut stage, 1);
    stage.end_slow_copies(2);
    stage.pass_ms(3000);
    assert_eq!((stage.namespace(0).objects, with_copies(&mut stage, 0..20, 1)), (0, 20));
}
