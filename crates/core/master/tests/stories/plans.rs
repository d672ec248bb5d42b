//! A put evicts only under a whole plan, and what can't be read goes before what can.

use kvkeep_protocol::{
    admin::*,
    control::ToMaster,
    objects::*,
    probe::{self, Guard},
    *,
};

use crate::{
    crowd::{OTHER_CLIENT, other_tenant},
    stage::*,
};

fn with_disks(disks: u128, blocks: u64, configure: fn(&mut kvkeep_master::Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    (0..disks).for_each(|disk| stage.add_disk(disk.into(), blocks * 4096, 1 << 16));
    stage.master.connected(OTHER_CLIENT, Principal::Tenant(other_tenant()));
    stage
}

fn evicted(stage: &Stage) -> u64 {
    stage.master.status().totals.evicted
}

/// Asks every 10 ms until the answer is not to wait.
fn last_answer(stage: &mut Stage, put: &Reserve) -> Reserved {
    let answers = (0..100).map(|_| (stage.pass_ms(10), stage.reserve(CLIENT, put)).1);
    answers.into_iter().find(|answer| *answer != Reserved::Later).expect("it is always later")
}

/// A put needs windows on a full disk that has pins all over it and can't move them, and also room on another disk or in its quota.
fn evicted_for_a_declined_put(has_quota: bool) -> u64 {
    let mut stage = with_disks(1, 4000, |_| {});
    for key in 0..3900 {
        let small = Reserve { pin: key % 6 == 0, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &small);
    }
    stage.node(0).refuses_copies = true;
    let first = stage.wanted(8999, 1000 * SMALL);
    let mut answers = (0..100).map(|_| (stage.pass_ms(100), stage.reserve(CLIENT, &first)).1);
    assert_eq!(answers.find(|answer| *answer != Reserved::Later), Some(Reserved::Declined));
    // That put had a plan, which the node spoiled. It may have cost its windows, once, and no pin.
    assert!(evicted(&stage) <= 1000, "{}", evicted(&stage));
    assert!((0..3900).step_by(6).all(|key| matches!(stage.find(key), Found::Hit(_))));
    (stage.namespace(0).objects..3900).for_each(|key| _ = stage.put(10_000 + u128::from(key)));
    if has_quota {
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(4000 * 4096) });
    } else {
        stage.add_disk(1.into(), 4000 * 4096, 1 << 16);
        (4000..8000).for_each(|key| _ = stage.put(key));
    }
    let before = evicted(&stage);
    // Its first copy goes to the disk that has no pins.
    let copies = if has_quota { 1 } else { 2 };
    let large = Reserve { copies, avoid: vec![0.into()], ..stage.wanted(9000, 1000 * SMALL) };
    assert_eq!(last_answer(&mut stage, &large), Reserved::Declined);
    evicted(&stage) - before
}

#[test]
fn a_put_that_is_declined_for_one_copy_has_evicted_nothing_for_another_or_for_its_quota() {
    for has_quota in [false, true] {
        assert_eq!(evicted_for_a_declined_put(has_quota), 0);
        probe::set_broken(&[Guard::PlanBeforeEvicting]);
        assert!(evicted_for_a_declined_put(has_quota) > 500);
        probe::set_broken(&[]);
    }
}

#[test]
fn a_large_put_takes_only_the_objects_that_lie_in_its_windows_and_leaves_none_short() {
    let mut stage = with_disks(9, 2000, |_| {});
    for key in 0..6000 {
        let small = Reserve { copies: 3, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &small);
    }
    let hits = stage.hits(0..6000);
    let large = Reserve { copies: 3, ..stage.wanted(9000, 400 * SMALL) };
    let Reserved::Granted(grants) = last_answer(&mut stage, &large) else { panic!() };
    assert_eq!(stage.commit(CLIENT, &large, &grants), Some(Committed::Saved));
    let copies = Vec::from_iter((0..6000).map(|key| stage.homes(key).len()).filter(|&copies| copies > 0));
    assert!(copies.iter().all(|&copies| copies == 3));
    // The copies that go with one disk's windows leave room on the next.
    assert!(hits - copies.len() <= 2 * 400, "{} of {hits} are left", copies.len());
}

/// There is room for 1,200 blocks on the disks, in a quota, or under the record limit.
fn limited_in_each_way() -> [Stage; 3] {
    let mut at_quota = with_disks(3, 4000, |_| {});
    at_quota.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(1200 * 4096) });
    [with_disks(3, 400, |_| {}), at_quota, with_disks(3, 4000, |config| config.max_records = 1200)]
}

/// Offers 600 new keys while sweeps are slow, and asserts that all are saved in the end.
fn put_beside_a_slow_sweep(stage: &mut Stage) {
    let mut puts = Vec::from_iter((5000..5600).map(|key| Reserve { hold_ms: 60_000, ..stage.wanted(key, SMALL) }));
    puts.retain(|put| {
        let Reserved::Granted(grants) = stage.reserve(CLIENT, put) else { return true };
        stage.commit(CLIENT, put, &grants) != Some(Committed::Saved)
    });
    stage.release_jobs();
    stage.pass_ms(200);
    puts.iter().for_each(|put| _ = stage.save(CLIENT, put));
    assert_eq!(stage.hits(5000..5600), 600);
}

#[test]
fn purged_records_go_before_live_ones_however_slow_the_sweep() {
    let [on_disks, _, at_limit] = limited_in_each_way();
    for mut stage in [on_disks, at_limit] {
        (0..200).for_each(|key| _ = stage.put(key));
        for key in 1000..1920 {
            let put = stage.wanted(key, SMALL);
            stage.save(OTHER_CLIENT, &put);
        }
        stage.hold_jobs = true;
        stage.send(OPERATOR, ToMaster::Admin(RequestId(1), AdminRequest::Purge(other_tenant())));
        put_beside_a_slow_sweep(&mut stage);
        assert_eq!((stage.hits(0..200), evicted(&stage)), (200, 0));
    }
}

#[test]
fn expired_records_go_before_live_ones_however_slow_the_sweep() {
    for (way, mut stage) in limited_in_each_way().into_iter().enumerate() {
        (0..200).for_each(|key| _ = stage.put(key));
        for key in 1000..1920 {
            let put = Reserve { ttl_s: 3, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
        stage.hold_jobs = true;
        stage.pass_ms(6000);
        put_beside_a_slow_sweep(&mut stage);
        assert_eq!((stage.hits(0..200), evicted(&stage)), (200, 0), "way {way}");
    }
}

/// A worker lends a disk, saves these keys with a copy there, and leaves.
fn lend_and_leave(stage: &mut Stage, disk: u128, keys: std::ops::Range<u128>, copies: u8) {
    stage.lent.push(disk.into());
    stage.add_disk(disk.into(), 4000 * 4096, 1 << 16);
    for key in keys {
        let put = Reserve { own_disk: Some(disk.into()), copies, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    let lender = stage.nodes.remove(&disk.into()).unwrap();
    stage.master.closed(lender.link);
    stage.pass_ms(12_000);
}

#[test]
fn departed_lenders_records_go_before_any_that_can_be_read() {
    let [_, at_quota, at_limit] = limited_in_each_way();
    for mut stage in [at_quota, at_limit] {
        (0..500).for_each(|key| _ = stage.put(key));
        (10..16).for_each(|disk| lend_and_leave(&mut stage, disk, disk * 1000..disk * 1000 + 400, 1));
        let large = stage.wanted(500, 200 * SMALL);
        stage.save(CLIENT, &large);
        (501..900).for_each(|key| _ = stage.put(key));
        assert_eq!(stage.hits(0..900), 900);
    }
}

#[test]
fn hidden_copies_do_not_pile_up_past_the_record_limit() {
    let [.., mut stage] = limited_in_each_way();
    (10..15).for_each(|disk| lend_and_leave(&mut stage, disk, disk * 100..disk * 100 + 100, 2));
    assert_eq!(stage.hits(1000..1500), 500);
    assert!(stage.master.catalog().records() <= 1200, "{}", stage.master.catalog().records());
}

#[test]
fn a_put_that_fills_its_quota_stays() {
    for blocks in [1200, 1180, 700] {
        let [_, mut stage, _] = limited_in_each_way();
        (0..1200).for_each(|key| _ = stage.put(key));
        for key in 2000..2003 {
            let mut whole = stage.wanted(key, blocks * 4096);
            whole.objects[0].footprint = blocks * 4096;
            stage.save(CLIENT, &whole);
            stage.pass_ms(500);
            assert_eq!(stage.hits(key..key + 1), 1, "{blocks} blocks");
        }
    }
}

#[test]
fn a_put_waits_for_a_dead_nodes_room_for_only_half_of_its_time() {
    let mut stage = with_disks(2, 400, |_| {});
    (0..1000).for_each(|key| _ = stage.put(key));
    stage.add_disk(2.into(), 400 * 4096, 1 << 16);
    stage.node(2).beating = false;
    stage.master.closed(stage.nodes[&2.into()].link);
    stage.pass_ms(100);
    let (before, put) = (evicted(&stage), Reserve { hold_ms: 1000, ..stage.wanted(5000, 30 * SMALL) });
    for _ in 0..45 {
        assert_eq!(stage.reserve(CLIENT, &put), Reserved::Later);
        stage.pass_ms(10);
    }
    assert_eq!(evicted(&stage), before);
    stage.pass_ms(150);
    stage.save(CLIENT, &put);
}

#[test]
fn a_second_copy_evicts_only_its_size_beside_an_empty_host() {
    let mut stage = with_disks(2, 400, |_| {});
    (0..1000).for_each(|key| _ = stage.put(key));
    stage.add_disk(2.into(), 400 * 4096, 1 << 16);
    let before = stage.hits(0..1000);
    for key in 1000..1100 {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    assert_eq!(stage.hits(1000..1100), 100);
    assert!(before - stage.hits(0..1000) <= 100);
}
