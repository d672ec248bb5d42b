//! A put that fits in no holes has objects moved for it, whatever other puts and other nodes do.

use kvkeep_protocol::{admin::*, data::Grant, objects::*, *};

use crate::{
    crowd::{OTHER_CLIENT, other_tenant},
    stage::*,
};

const PAIRS: u128 = 2000;

/// On each disk every other block is free. The even keys have the rest.
fn in_small_holes(disks: u128) -> Stage {
    let mut stage = Stage::with_nodes(0);
    (0..disks).for_each(|disk| stage.add_disk(disk.into(), 4250 * 4096, 1 << 16));
    for key in 0..disks * 2 * PAIRS {
        let small = only_on(&mut stage, key / (2 * PAIRS), key, 1);
        stage.save(CLIENT, &small);
    }
    for key in (1..disks * 2 * PAIRS).step_by(2) {
        let Found::Hit(stored) = stage.find(key) else { panic!() };
        stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
    }
    stage.pass_ms(100);
    stage
}

fn only_on(stage: &mut Stage, disk: u128, key: u128, blocks: u64) -> Reserve {
    let avoid = stage.nodes.keys().copied().filter(|&other| other != disk.into()).collect();
    Reserve { avoid, ..stage.wanted(key, blocks * SMALL) }
}

/// Asks once, after a pause, and saves the object if it is granted.
#[track_caller]
fn try_save(stage: &mut Stage, put: &Reserve) -> Option<Few<Grant>> {
    stage.pass_ms(20);
    match stage.reserve(CLIENT, put) {
        Reserved::Granted(grants) => {
            assert_eq!(stage.commit(CLIENT, put, &grants), Some(Committed::Saved));
            Some(grants)
        }
        Reserved::Later => None,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn save_within_ms(stage: &mut Stage, put: &Reserve, ms: u64) -> Few<Grant> {
    (0..ms / 20).find_map(|_| try_save(stage, put)).expect("it is always later")
}

#[track_caller]
fn assert_nothing_lost(stage: &mut Stage, disks: u128) {
    let hits = stage.hits(0..disks * 2 * PAIRS) as u128;
    assert_eq!((hits, stage.master.status().totals.evicted), (disks * PAIRS, 0));
}

fn slow_down(stage: &mut Stage, node: u128) {
    stage.node(node).slow_copies = Some(Vec::new());
    stage.node(node).load.write = used(50);
}

#[test]
fn a_node_that_pauses_or_restarts_while_it_moves_objects_evicts_nothing() {
    for (pause_ms, restarts) in [(1500, false), (6000, false), (0, true)] {
        let mut stage = in_small_holes(1);
        let [first, second] = [90_000, 90_001].map(|key| stage.wanted(key, 600 * SMALL));
        stage.node(0).slow_copies = Some(Vec::new());
        assert!(try_save(&mut stage, &first).is_none());
        stage.node(0).beating = false;
        stage.pass_ms(pause_ms);
        (stage.node(0).beating, stage.node(0).slow_copies) = (true, None);
        if restarts {
            stage.restart_node(0.into());
        }
        // Its queue is still full of the old orders.
        stage.node(0).refuses_copies = true;
        assert!((0..50).all(|_| try_save(&mut stage, &second).is_none()));
        stage.node(0).refuses_copies = false;
        save_within_ms(&mut stage, &second, 1000);
        assert_nothing_lost(&mut stage, 1);
    }
}

#[test]
fn smaller_puts_do_not_take_what_is_cleared_for_a_large_one() {
    let mut stage = in_small_holes(1);
    let large = stage.wanted(90_000, 1500 * SMALL);
    slow_down(&mut stage, 0);
    let mut blocks = Vec::from_iter((0..6).map(|key| stage.wanted(91_000 + key, 110 * SMALL)));
    let mut rounds = 0;
    while try_save(&mut stage, &large).is_none() {
        stage.end_slow_copies(0);
        blocks.retain(|block| try_save(&mut stage, block).is_none());
        stage.put(92_000 + rounds);
        rounds += 1;
        assert!(rounds < 10);
    }
    assert_eq!(blocks.len(), 6, "they came later, and fit in no other holes");
    stage.end_slow_copies(0);
    stage.node(0).slow_copies = None;
    blocks.iter().for_each(|block| _ = save_within_ms(&mut stage, block, 1000));
    assert_nothing_lost(&mut stage, 1);
}

#[test]
fn a_slow_node_holds_up_no_other_disks_moves_and_no_drain() {
    let mut stage = in_small_holes(3);
    slow_down(&mut stage, 0);
    let stuck = only_on(&mut stage, 0, 90_000, 1000);
    assert!(try_save(&mut stage, &stuck).is_none());
    // Also once the slow node's put has gone.
    for key in 90_001..90_007 {
        let large = stage.wanted(key, 400 * SMALL);
        assert_ne!(save_within_ms(&mut stage, &large, 500)[0].namespace, 0.into());
        stage.pass_ms(500);
    }
    assert_nothing_lost(&mut stage, 3);

    stage.add_disk(3.into(), 1 << 30, 1 << 16);
    let before = stage.namespace(1).objects;
    stage.admin(AdminRequest::Drain { namespace: 1.into(), on: true });
    stage.pass_ms(2000);
    assert!(stage.namespace(1).objects < before);
}

#[test]
fn a_dead_node_stops_no_put_that_the_others_can_join_holes_for() {
    for copies in [1, 2] {
        let mut stage = in_small_holes(3);
        stage.node(0).beating = false;
        stage.master.closed(stage.nodes[&0.into()].link);
        let large = Reserve { copies, ..stage.wanted(90_000, 1000 * SMALL) };
        save_within_ms(&mut stage, &large, 1000);
        stage.node(0).beating = true;
        stage.restart_node(0.into());
        assert_nothing_lost(&mut stage, 3);
    }
}

#[test]
fn large_puts_with_two_copies_take_their_turns() {
    let mut stage = in_small_holes(2);
    let mut puts = Vec::from_iter((0..6).map(|n| Reserve { copies: 2, ..stage.wanted(90_000 + n, 300 * SMALL) }));
    for _ in 0..50 {
        puts.retain(|put| try_save(&mut stage, put).is_none());
        puts.reverse();
    }
    assert_eq!(stage.hits(90_000..90_006), 6);
    assert_nothing_lost(&mut stage, 2);
}

#[test]
fn a_put_that_gives_up_leaves_its_windows_to_others() {
    let mut stage = in_small_holes(1);
    let large = stage.wanted(90_000, 1900 * SMALL);
    stage.leave_waiting(CLIENT, &large);
    stage.pass_ms(2000);
    (91_000..93_000).for_each(|key| _ = stage.put(key));
    assert_nothing_lost(&mut stage, 1);
}

#[test]
fn a_node_that_can_move_nothing_leaves_large_puts_to_the_others_or_else_evicts() {
    let mut stage = in_small_holes(2);
    stage.node(0).refuses_copies = true;
    for key in 90_000..90_004 {
        let large = stage.wanted(key, 200 * SMALL);
        save_within_ms(&mut stage, &large, 5000);
    }
    assert_nothing_lost(&mut stage, 2);
    stage.node(1).refuses_copies = true;
    let large = stage.wanted(90_009, 500 * SMALL);
    save_within_ms(&mut stage, &large, 8000);
    assert!((1..=500).contains(&stage.master.status().totals.evicted));
}

#[test]
fn a_large_put_during_a_roll_call_waits_and_evicts_nothing() {
    let mut stage = in_small_holes(3);
    let away = stage.nodes.remove(&2.into()).unwrap();
    stage.restart();
    let large = stage.wanted(90_000, 500 * SMALL);
    save_within_ms(&mut stage, &large, 15_000);
    stage.nodes.insert(2.into(), away);
    stage.restart_node(2.into());
    assert_nothing_lost(&mut stage, 3);
}

#[test]
fn a_put_under_way_does_not_pass_for_empty_windows() {
    let mut stage = in_small_holes(1);
    let under_way = Reserve { hold_ms: 60_000, ..stage.wanted(90_000, 1700 * SMALL) };
    assert!((0..50).any(|_| (stage.pass_ms(20), stage.reserve(CLIENT, &under_way)).1 != Reserved::Later));
    let large = stage.wanted(90_001, 100 * SMALL);
    save_within_ms(&mut stage, &large, 1000);
    assert_nothing_lost(&mut stage, 1);
}

#[test]
fn a_large_put_evicts_on_another_disk_if_pins_are_all_over_the_first() {
    for pinned_disk in 0..2 {
        let mut stage = Stage::with_nodes(0);
        (0..2).for_each(|disk| stage.add_disk(disk.into(), 2000 * 4096, 1 << 16));
        for key in 0..3840 {
            let (disk, pin) = (key % 2, key % 6 == pinned_disk);
            let small = Reserve { pin, ..only_on(&mut stage, disk, key, 1) };
            stage.save(CLIENT, &small);
        }
        for key in 90_000..90_002 {
            let large = stage.wanted(key, 500 * SMALL);
            assert_ne!(save_within_ms(&mut stage, &large, 1000)[0].namespace, pinned_disk.into());
        }
    }
}

#[test]
fn no_object_is_moved_out_of_a_purges_way() {
    let mut stage = in_small_holes(1);
    slow_down(&mut stage, 0);
    (stage.hold_log, stage.hold_jobs) = (true, true);
    stage.send(OPERATOR, control::ToMaster::Admin(RequestId(1), AdminRequest::Purge(tenant())));
    let large = stage.wanted(90_000, 500 * SMALL);
    assert!(try_save(&mut stage, &large).is_none());
    stage.hold_log = false;
    assert!((0..10).all(|_| try_save(&mut stage, &large).is_none()));
    stage.release_jobs();
    save_within_ms(&mut stage, &large, 1000);
    assert_eq!(stage.node(0).slow_copies, Some(Vec::new()));
}

#[test]
fn the_repair_of_large_objects_joins_holes_and_evicts_nothing() {
    for refuses_moves in [false, true] {
        let mut stage = in_small_holes(1);
        (1..3u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
        for key in 90_000..90_003 {
            let twice = Reserve { copies: 2, avoid: vec![0.into()], ..stage.wanted(key, 400 * SMALL) };
            stage.save(CLIENT, &twice);
        }
        stage.node(0).refuses_copies = refuses_moves;
        stage.node(2).beating = false;
        stage.pass_ms(40_000);
        assert_eq!(stage.namespace(0).objects, PAIRS as u64 + if refuses_moves { 0 } else { 3 });
        assert_nothing_lost(&mut stage, 1);
    }
}

#[test]
fn a_large_put_does_not_wait_behind_repairs_that_join_holes() {
    let mut stage = in_small_holes(1);
    (1..3u128).for_each(|disk| stage.add_disk(disk.into(), 2050 * 4096, 1 << 16));
    for key in 90_000..90_012 {
        let twice = Reserve { copies: 2, avoid: vec![0.into()], ..stage.wanted(key, 160 * SMALL) };
        stage.save(CLIENT, &twice);
    }
    slow_down(&mut stage, 0);
    stage.node(2).beating = false;
    stage.pass_ms(12_000);
    assert!(stage.node(0).slow_copies.as_ref().is_some_and(|waiting| !waiting.is_empty()));
    let large = stage.wanted(91_000, 1400 * SMALL);
    let is_saved = |_| try_save(&mut stage, &large).is_some() || (stage.end_slow_copies(0), false).1;
    assert!((0..100).any(is_saved));
    // The repairs would have taken its room.
    assert_nothing_lost(&mut stage, 1);
}

#[test]
fn a_large_put_is_not_given_the_windows_of_an_earlier_one_that_cannot_be_moved() {
    for pairs in (1900..2000).step_by(5) {
        let (mut stage, capacity) = (Stage::with_nodes(0), pairs * (62 + 5) * 4096);
        stage.add_disk(0.into(), capacity, 1 << 16);
        for key in 0..2 * u128::from(pairs) {
            let put = stage.wanted(key, if key % 2 == 0 { 250_000 } else { 20_000 });
            stage.save(CLIENT, &put);
        }
        for key in (1..2 * u128::from(pairs)).step_by(2) {
            let Found::Hit(stored) = stage.find(key) else { continue };
            stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
        }
        let (before, mut keys) = (stage.master.status().totals.evicted, 90_000..);
        while stage.master.status().used < capacity * 94 / 100 {
            let large = stage.wanted(keys.next().unwrap(), 2_000_000);
            save_within_ms(&mut stage, &large, 1000);
            assert_eq!(stage.master.status().totals.evicted, before, "{pairs} pairs");
        }
        assert!(stage.master.status().totals.copied > 0);
    }
}

/// B822.
#[test]
fn a_put_too_large_to_join_holes_for_does_not_make_smaller_ones_evict() {
    // The sizes of the objects, with zero for a hole of one block. Those of 70 blocks fit in no 64 holes, and so can't be moved.
    let layout = [[70, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1].repeat(100), [0, 1].repeat(200)].concat();
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 8400 * 4096, 1 << 16);
    let reserve = |(key, blocks): (u128, u64)| {
        let put = stage.wanted(key, blocks.max(1) * 4096 - 1000);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) else { panic!() };
        (put, grants, blocks)
    };
    let (holes, objects): (Vec<_>, _) = (0..).zip(layout).map(reserve).partition(|it| it.2 == 0);
    let holes = holes.iter().map(|(put, ..)| put.objects[0].identity).map(|it| (it.key, it.object));
    stage.post(CLIENT, Request::Abort(holes.collect()));
    stage.pass_ms(100);
    objects.iter().for_each(|(put, grants, _)| assert_eq!(stage.commit(CLIENT, put, grants), Some(Committed::Saved)));

    // Its quota keeps this tenant from evicting the other's objects.
    stage.master.connected(OTHER_CLIENT, Principal::Tenant(other_tenant()));
    stage.admin(AdminRequest::SetQuota { tenant: other_tenant(), bytes: Some(1 << 30) });
    let large = stage.wanted(90_000, 600 * SMALL);
    let mut answers = (0..100).map(|_| (stage.pass_ms(10), stage.reserve(OTHER_CLIENT, &large)).1);
    assert_eq!(answers.find(|answer| *answer != Reserved::Later), Some(Reserved::Declined));

    let smaller = stage.wanted(90_001, 100 * SMALL);
    save_within_ms(&mut stage, &smaller, 1000);
    assert_eq!(stage.master.status().totals.evicted, 0);
}
