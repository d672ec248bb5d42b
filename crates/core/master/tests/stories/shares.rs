//! Nothing is evicted beside room that could be used, and a tenant with a quota pushes out nobody else.

mod found_records;
mod walls;

use kvkeep_master::Config;
use kvkeep_protocol::{admin::*, objects::*, *};

use crate::stage::*;

const BUSY: ConnectionId = ConnectionId(5);

fn one_disk(blocks: u64, max_extents: u64, configure: fn(&mut Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    stage.add_disk(0.into(), blocks * 4096, max_extents);
    stage.master.connected(BUSY, Principal::Tenant(TenantId::of("busy")));
    stage
}

fn give_busy_a_quota(stage: &mut Stage, blocks: u64) {
    stage.admin(AdminRequest::SetQuota { tenant: TenantId::of("busy"), bytes: Some(blocks * 4096) });
}

fn put_as(stage: &mut Stage, client: ConnectionId, key: u128, blocks: u64) {
    let put = stage.wanted(key, blocks * 4096 - 96);
    stage.save(client, &put);
}

fn remove_as(stage: &mut Stage, client: ConnectionId, key: u128) {
    let Found::Hit(stored) = stage.find_as(client, key) else { panic!("{key} is gone") };
    stage.try_ask(client, Request::Remove { key: key.into(), object: Some(stored.object) });
}

fn flood(stage: &mut Stage) {
    for key in 1000..3000 {
        put_as(stage, BUSY, key, 1);
        stage.pass_ms(10);
    }
}

#[test]
fn small_objects_within_a_quota_take_no_other_tenants_slots_or_records() {
    let at_the_record_limit = one_disk(10_000, 1 << 16, |config| config.max_records = 500);
    for mut stage in [one_disk(10_000, 500, |_| {}), at_the_record_limit] {
        give_busy_a_quota(&mut stage, 4000);
        (0..100).for_each(|key| put_as(&mut stage, CLIENT, key, 10));
        flood(&mut stage);
        assert_eq!(stage.hits(0..100), 100);
        assert!(stage.master.status().objects >= 480, "it may use what nobody else does");
    }
}

#[test]
fn pins_that_hold_little_of_the_disks_outlast_a_flood_at_the_record_limit() {
    let mut stage = one_disk(100_000, 1 << 16, |config| config.max_records = 500);
    for key in 0..20 {
        let pinned = Reserve { pin: true, ..stage.wanted(key, 100 * SMALL) };
        stage.save(CLIENT, &pinned);
    }
    flood(&mut stage);
    assert_eq!(stage.hits(0..20), 20);
}

#[test]
fn small_pinned_objects_do_not_stop_puts_at_the_record_limit() {
    for has_quota in [false, true] {
        let mut stage = one_disk(100_000, 1 << 16, |config| config.max_records = 100);
        if has_quota {
            give_busy_a_quota(&mut stage, 10_000);
        }
        for key in 0..400 {
            let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
            stage.save(BUSY, &pinned);
            stage.pass_ms(50);
        }
    }
}

#[test]
fn a_large_put_within_a_quota_clears_no_other_tenants_objects_from_a_disk_with_room() {
    for refuses_moves in [false, true] {
        let mut stage = one_disk(4200, 1 << 16, |_| {});
        give_busy_a_quota(&mut stage, 2100);
        for key in 0..1950 {
            [CLIENT, BUSY].into_iter().for_each(|client| put_as(&mut stage, client, key, 1));
        }
        (0..1000).for_each(|key| remove_as(&mut stage, BUSY, key));
        stage.node(0).refuses_copies = refuses_moves;
        let large = stage.wanted(9000, 400 * SMALL);
        let mut answers = (0..100).map(|_| (stage.pass_ms(100), stage.reserve(BUSY, &large)).1);
        match answers.find(|answer| *answer != Reserved::Later) {
            Some(Reserved::Granted(grants)) if !refuses_moves => {
                assert_eq!(stage.commit(BUSY, &large, &grants), Some(Committed::Saved));
            }
            // It could only evict, and the other tenant has objects in every window.
            answer => assert_eq!((answer, refuses_moves), (Some(Reserved::Declined), true)),
        }
        assert_eq!((stage.hits(0..1950), stage.master.status().totals.evicted), (1950, 0));
    }
}

fn save_patiently(stage: &mut Stage, client: ConnectionId, put: &Reserve) {
    let answer = (0..100).map(|_| (stage.pass_ms(10), stage.reserve(client, put)).1).find(|it| *it != Reserved::Later);
    let Some(Reserved::Granted(grants)) = answer else { panic!("{answer:?}") };
    assert_eq!(stage.commit(client, put, &grants), Some(Committed::Saved));
}

/// Every other block is free. Keys 0 to 1999 have the rest, and the first hundred are pinned.
fn half_empty_in_small_holes() -> Stage {
    let mut stage = one_disk(4250, 1 << 16, |_| {});
    for key in 0..2000 {
        let kept = Reserve { pin: key < 100, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &kept);
        put_as(&mut stage, BUSY, key, 1);
    }
    (0..2000).for_each(|key| remove_as(&mut stage, BUSY, key));
    stage.pass_ms(100);
    stage
}

#[test]
fn large_puts_among_small_holes_evict_nothing_until_the_disk_is_full() {
    let mut stage = half_empty_in_small_holes();
    for (key, blocks) in (9000..).zip([1000, 100, 300, 200, 400]) {
        let large = stage.wanted(key, blocks * SMALL);
        save_patiently(&mut stage, CLIENT, &large);
    }
    stage.restart_node(0.into());
    assert_eq!((stage.hits(0..2000), stage.hits(9000..9005), stage.master.status().totals.evicted), (2000, 5, 0));
    (10_000..20_000).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..100), 100, "a pin moves with its object");
}

#[test]
fn a_lent_disk_joins_its_small_holes_too() {
    let mut stage = Stage::with_nodes(1);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 4250 * 4096, 1 << 16);
    let own = |stage: &mut Stage, key, size| Reserve { own_disk: Some(9.into()), ..stage.wanted(key, size) };
    for key in 0..4000 {
        let small = own(&mut stage, key, SMALL);
        stage.save(CLIENT, &small);
    }
    (1..4000).step_by(2).for_each(|key| remove_as(&mut stage, CLIENT, key));
    let large = own(&mut stage, 9000, 1000 * SMALL);
    save_patiently(&mut stage, CLIENT, &large);
    assert_eq!((stage.namespace(9).objects, stage.master.status().totals.evicted), (2001, 0));
}

#[test]
fn a_large_put_evicts_if_its_node_moves_nothing() {
    let mut stage = half_empty_in_small_holes();
    let (link, large) = (stage.nodes.remove(&0.into()).unwrap().link, stage.wanted(9000, 500 * SMALL));
    let is_granted = |_| {
        let beat = mount::NodeMessage::Heartbeat(mount::Health::Good, mount::Load::default());
        stage.send(link, control::ToMaster::Node(0.into(), beat));
        stage.pass_ms(200);
        matches!(stage.reserve(CLIENT, &large), Reserved::Granted(_))
    };
    assert!((0..200).any(is_granted));
    assert!(stage.hits(0..2000) >= 1500);
}

#[test]
fn a_large_put_evicts_on_a_full_host_whatever_room_its_other_copys_host_has() {
    let mut stage = one_disk(2000, 1 << 16, |_| {});
    stage.add_disk(1.into(), 1 << 30, 1 << 16);
    give_busy_a_quota(&mut stage, 100_000);
    for (key, client) in (0..1500).flat_map(|key| [(key, CLIENT), (key, BUSY)]) {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(client, &twice);
    }
    let large = Reserve { copies: 2, ..stage.wanted(9000, 300 * SMALL) };
    stage.save(BUSY, &large);
}

#[test]
fn a_put_among_small_holes_evicts_at_most_twice_its_size() {
    const PAIRS: u128 = 1000;
    let mut stage = one_disk(PAIRS as u64 * 65, 1 << 16, |_| {});
    // On a second disk's account nothing is evicted ahead, and then it goes.
    stage.add_disk(1.into(), 1 << 30, 1 << 16);
    for (key, blocks) in (0..PAIRS).flat_map(|key| [(key, 60), (PAIRS + key, 5)]) {
        let put = Reserve { avoid: vec![1.into()], ..stage.wanted(key, blocks * 4096 - 96) };
        stage.save(CLIENT, &put);
    }
    stage.admin(AdminRequest::Drain { namespace: 1.into(), on: true });
    (PAIRS..2 * PAIRS).for_each(|key| remove_as(&mut stage, CLIENT, key));
    put_as(&mut stage, CLIENT, 9000, 500);
    let evicted = PAIRS as usize - stage.hits(0..PAIRS);
    assert!(evicted * 60 <= 2 * 500, "{evicted}");
}

#[test]
fn a_full_index_evicts_nothing_beside_an_empty_disk() {
    let mut stage = one_disk(2000, 1000, |_| {});
    (0..1200).for_each(|key| _ = stage.put(key));
    let before = stage.hits(0..1200);
    stage.add_disk(1.into(), 2000 * 4096, 1000);
    (2000..2800).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..2800), before + 800);
}

#[test]
fn expired_objects_make_way_before_live_ones() {
    let mut stage = one_disk(256, 1000, |_| {});
    (0..80).for_each(|key| _ = stage.put(key));
    for key in 100..250 {
        let brief = Reserve { ttl_s: 1, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &brief);
    }
    while stage.find(249) != Found::Miss {
        stage.pass_ms(10);
    }
    (300..380).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..80), 80);
}

#[test]
fn a_restart_of_its_node_does_not_refill_a_write_budget() {
    let mut stage = one_disk(1000, 1000, |_| {});
    // A block in ten seconds, so twelve are in hand.
    stage.node(0).mount.disk.write_budget = Some(4096 * 8640);
    for key in 0..200 {
        if key % 20 == 0 {
            stage.restart_node(0.into());
        }
        let put = stage.wanted(key, SMALL);
        if let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) {
            stage.commit(CLIENT, &put, &grants);
        }
    }
    assert!((3..=13).contains(&stage.hits(0..200)), "{}", stage.hits(0..200));
}

#[test]
fn expired_objects_are_swept_as_soon_among_many_records_as_among_few() {
    let next_sweep_ms = |requests: u128| {
        let mut stage = one_disk(1 << 20, 1 << 20, |_| {});
        for request in 0..requests {
            let objects = (0..1000).map(|key| stage.wanted(1000 * request + key, SMALL).objects[0].clone()).collect();
            let reserve = Reserve { ttl_s: 3600, ..Reserve::new(objects, 1000) };
            let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, Request::Reserve(reserve.clone())) else {
                panic!()
            };
            let written = reserve.objects.iter().zip(answers).map(|(wanted, answer)| match answer {
                Reserved::Granted(grants) => Written::new(wanted.identity, &grants[0]),
                other => panic!("{other:?}"),
            });
            stage.try_ask(CLIENT, Request::Commit(written.collect()));
        }
        stage.pass_ms(2000);
        // A sweep is slow, so the next is due as it ends.
        stage.hold_jobs = true;
        stage.pass_ms(3000);
        stage.release_jobs();
        stage.hold_jobs = true;
        (0..).step_by(10).find(|_| (stage.pass_ms(10), !stage.held.is_empty()).1)
    };
    assert_eq!(next_sweep_ms(300), next_sweep_ms(1));
}

/// A lender has saved with two copies up to its quota or the record limit, beside three nodes. Its disk has evicted most of its own.
fn lender_at_a_limit(has_quota: bool) -> Stage {
    let mut stage = if has_quota { Stage::with_nodes(0) } else { Stage::new(0, |config| config.max_records = 400) };
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: has_quota.then_some(400 * 4096) });
    (0..3u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    stage.lent.push(9.into());
    stage.add_node(9.into());
    stage.pass_ms(2000);
    stage.leave_copies_short(|stage| {
        for key in 0..345 {
            let avoid = vec![((key + 1) % 3).into(), ((key + 2) % 3).into()];
            let twice = Reserve { copies: 2, own_disk: Some(9.into()), avoid, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &twice);
        }
    });
    stage.pass_ms(1000);
    stage
}

#[test]
fn a_drain_at_a_limit_moves_objects_whose_lent_copy_was_evicted() {
    for mut stage in [false, true].map(lender_at_a_limit) {
        let before = stage.hits(0..1000);
        assert!(before > 300, "most have one copy");
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(3000);
        assert_eq!((stage.namespace(0).objects, stage.hits(0..1000)), (0, before));
    }
}

#[test]
fn a_repair_prefers_a_disk_that_clients_can_reach() {
    let mut stage = Stage::with_nodes(2);
    for key in 0..20 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    (2..4u128).for_each(|node| stage.add_node(node.into()));
    let address = stage.node(3).mount.disk.address.clone();
    stage.node(0).beating = false;
    let report_for_a_while = |stage: &mut Stage| {
        for _ in 0..20 {
            stage.try_ask(CLIENT, Request::Unreachable(vec![(3.into(), address.clone())]));
            stage.pass_ms(1000);
        }
    };
    report_for_a_while(&mut stage);
    assert_eq!([2, 3].map(|node| stage.namespace(node).objects), [20, 0]);
    stage.node(2).beating = false;
    report_for_a_while(&mut stage);
    assert_eq!(stage.namespace(3).objects, 20, "there is nowhere else");
}

#[test]
fn objects_that_were_once_repaired_do_not_evict_each_others_lent_copies_for_ever() {
    let mut stage = Stage::with_nodes(0);
    crate::witnesses::add_witness(&mut stage);
    for disk in 6..10u128 {
        stage.lent.push(disk.into());
        stage.add_node(disk.into());
    }
    stage.pass_ms(2000);
    for key in 0..120 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    stage.nodes.remove(&9.into());
    stage.pass_ms(15_000);
    // A round of copies at a time, or the story itself might never end.
    (6..9).for_each(|disk| stage.end_slow_copies(disk));
    stage.admin(AdminRequest::Forget(9.into()));
    let copy_for_a_while = |stage: &mut Stage| {
        for _ in 0..100 {
            (6..9).for_each(|disk| stage.end_slow_copies(disk));
            stage.pass_ms(100);
        }
        stage.master.status().totals.copied
    };
    let repaired = copy_for_a_while(&mut stage);
    assert!(repaired >= 20, "{repaired}");
    for key in 1000..1020 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
        assert_eq!(copy_for_a_while(&mut stage), repaired, "the disks are full, and have lost nothing since");
    }
    assert!(stage.hits(0..1020) >= 90, "{}", stage.hits(0..1020));
}

#[test]
fn a_drained_copy_goes_with_its_object_if_the_lent_one_is_evicted_on_its_way() {
    for is_eviction_in_log in [true, false] {
        let mut stage = Stage::with_nodes(1);
        stage.lent.push(9.into());
        stage.add_node(9.into());
        stage.pass_ms(2000);
        for key in 0..20 {
            let twice = Reserve { copies: 2, own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &twice);
        }
        stage.add_disk(1.into(), 1 << 24, 1 << 16);
        stage.pass_ms(2000);
        stage.end_slow_copies(1);
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(1000);

        stage.hold_log = is_eviction_in_log;
        let large = Reserve { own_disk: Some(9.into()), ..stage.wanted(20, 55 * SMALL) };
        stage.reserve(CLIENT, &large);
        stage.end_slow_copies(1);
        stage.hold_log = false;
        stage.settle();
        let [drained, filled, lent] = [0, 1, 9].map(|disk| stage.namespace(disk).objects);
        assert!((1..20).contains(&lent), "{lent} are left");
        assert_eq!((drained, filled, stage.hits(0..20)), (0, lent, lent as usize), "{is_eviction_in_log}");
    }
}

#[test]
fn overlapping_and_cancelled_drains_at_a_limit_neither_pass_it_nor_evict() {
    for (has_quota, change) in [false, true].into_iter().flat_map(|it| [(it, (1u128, true)), (it, (0, false))]) {
        let mut stage = lender_at_a_limit(has_quota);
        let before = (stage.hits(0..1000), stage.master.catalog().counted_records());
        (1..3).for_each(|node| stage.end_slow_copies(node));
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        stage.pass_ms(1000);
        stage.admin(AdminRequest::Drain { namespace: change.0.into(), on: change.1 });
        for node in [1, 2].repeat(30) {
            // One write to the log at a time, to see every state that it commits.
            stage.hold_log = true;
            stage.end_slow_copies(node);
            stage.store_held_after(|_| {});
            assert!(stage.master.catalog().counted_records() <= before.1);
            stage.hold_log = false;
            stage.pass_ms(100);
        }
        assert!(stage.master.status().totals.copied >= 30);
        assert_eq!(stage.hits(0..1000), before.0);
    }
}

fn pin_flood(stage: &mut Stage, own_disk: Option<NamespaceId>, client: ConnectionId) {
    for key in 1000..2000 {
        let pinned = Reserve { pin: true, own_disk, ..stage.wanted(key, SMALL) };
        stage.save(client, &pinned);
        stage.pass_ms(10);
    }
}

#[test]
fn small_pins_leave_a_quarter_of_an_index_to_others() {
    for is_lent in [false, true] {
        let mut stage = Stage::with_nodes(0);
        crate::witnesses::add_witness(&mut stage);
        let own_disk = is_lent.then_some(0.into());
        stage.lent.extend(own_disk);
        stage.add_disk(0.into(), 100_000 * 4096, 400);
        pin_flood(&mut stage, own_disk, CLIENT);
        for key in 0..500 {
            let put = Reserve { own_disk, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
            stage.pass_ms(10);
        }
        assert_eq!(stage.hits(1000..2000), 300);
        assert!(stage.hits(0..500) >= 80);
    }
}

#[test]
fn a_chain_is_saved_beside_pins_that_have_just_filled_the_index() {
    let mut stage = one_disk(100_000, 400, |_| {});
    for key in 1000..1400 {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        stage.save(BUSY, &pinned);
    }
    for key in 0..50u128 {
        let mut block = stage.wanted(key, SMALL);
        block.objects[0].link =
            Some(Link { parent: key.checked_sub(1).map(Into::into), depth: key as _, is_last: key == 49 });
        stage.save(CLIENT, &block);
    }
    assert_eq!(stage.hits(0..50), 50);
}

#[test]
fn pins_may_fill_one_index_while_the_nodes_together_have_slots_for_them() {
    let mut stage = one_disk(100_000, 400, |_| {});
    stage.add_disk(1.into(), 100_000 * 4096, 400);
    for key in 0..380 {
        let pinned = Reserve { pin: true, avoid: vec![1.into()], ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &pinned);
    }
    flood(&mut stage);
    assert_eq!(stage.hits(0..380), 380);
}

#[test]
fn small_pins_within_a_quota_take_no_other_tenants_slots() {
    let mut stage = one_disk(100_000, 500, |_| {});
    give_busy_a_quota(&mut stage, 20_000);
    (0..300).for_each(|key| put_as(&mut stage, CLIENT, key, 10));
    pin_flood(&mut stage, None, BUSY);
    assert_eq!(stage.hits(0..300), 300);
    assert!((1950..2000).all(|key| matches!(stage.find_as(BUSY, key), Found::Hit(_))));
}

#[test]
fn stand_ins_under_way_count_toward_the_quota_once_their_disk_is_forgotten() {
    let mut stage = Stage::with_nodes(3);
    stage.master.connected(BUSY, Principal::Tenant(TenantId::of("busy")));
    give_busy_a_quota(&mut stage, 24);
    for key in 0..10 {
        let twice = Reserve { copies: 2, avoid: vec![2.into()], ..stage.wanted(key, SMALL) };
        stage.save(BUSY, &twice);
    }
    stage.end_slow_copies(2);
    stage.node(0).beating = false;
    stage.pass_ms(12_000);
    stage.admin(AdminRequest::Forget(0.into()));
    for key in 10..24 {
        let put = stage.wanted(key, SMALL);
        if let Reserved::Granted(grants) = stage.reserve(BUSY, &put) {
            stage.commit(BUSY, &put, &grants);
        }
    }

    stage.hold_log = true;
    stage.end_slow_copies(2);
    stage.store_held_after(|_| {});
    let used = stage.master.catalog().tenants().iter().map(|tenant| tenant.used).sum::<u64>();
    assert!((22 * 4096..=24 * 4096).contains(&used), "{used}");
    (stage.hold_log, stage.node(2).slow_copies) = (false, None);
    stage.pass_ms(2000);
    (30..40).for_each(|key| put_as(&mut stage, BUSY, key, 1));
}
