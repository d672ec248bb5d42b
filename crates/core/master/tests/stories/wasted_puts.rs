//! Puts that store nothing evict next to nothing, and those that do evict about their size.

use kvkeep_protocol::{admin::*, objects::*};

use crate::stage::*;

const ROOM: u64 = 640;

/// Stages that are full of keys below 1000, which take a block each. There is [`ROOM`] for that many on the disks, in
/// their indexes, in a quota, or under the record limit.
fn full_in_each_way() -> [Stage; 4] {
    let two_disks = |configure, blocks: u64, max_extents| {
        let mut stage = Stage::new(0, configure);
        (0..2u128).for_each(|disk| stage.add_disk(disk.into(), blocks * 4096, max_extents));
        stage
    };
    let mut stages = [
        two_disks(|_| {}, ROOM / 2, 1 << 16),
        two_disks(|_| {}, 1 << 16, ROOM / 2),
        two_disks(|_| {}, 1 << 16, 1 << 16),
        two_disks(|config| config.max_records = ROOM, 1 << 16, 1 << 16),
    ];
    stages[2].admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(ROOM * 4096) });
    for stage in &mut stages {
        (0..1000).for_each(|key| _ = stage.put(key));
    }
    stages
}

/// Asks five times for room for each of these keys, and commits none. Gives the last answers.
fn burst(stage: &mut Stage, keys: std::ops::Range<u128>, size: u64, copies: u8) -> Vec<Reserved> {
    let objects = keys.map(|key| stage.wanted(key, size).objects[0].clone()).collect();
    let request = Request::Reserve(Reserve { copies, ..Reserve::new(objects, 1000) });
    (0..4).for_each(|_| _ = stage.try_ask(CLIENT, request.clone()));
    let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!() };
    answers
}

#[test]
fn puts_that_time_out_leave_the_cache_full() {
    for (way, mut stage) in full_in_each_way().into_iter().enumerate() {
        for round in 2..5 {
            let answers = burst(&mut stage, round * 1000..(round + 1) * 1000, SMALL, 1);
            assert!(answers.iter().any(|answer| matches!(answer, Reserved::Granted(_))), "way {way}");
            stage.pass_ms(3000);
        }
        let hits = stage.hits(0..1000) as u64;
        assert!(hits >= ROOM * 95 / 100, "way {way}: {hits}");
        (5000..5500).for_each(|key| _ = stage.put(key));
    }
}

#[test]
fn puts_larger_than_the_headroom_evict_one_at_a_time() {
    let [_, _, mut at_quota, _] = full_in_each_way();
    burst(&mut at_quota, 2000..2010, 60 * SMALL, 1);
    assert!(at_quota.hits(0..1000) as u64 >= ROOM - 60);
    let [mut on_disks, ..] = full_in_each_way();
    burst(&mut on_disks, 2000..2010, 60 * SMALL, 1);
    assert!(on_disks.hits(0..1000) as u64 >= ROOM - 2 * 60);
}

#[test]
fn puts_that_are_refused_evict_nothing() {
    for (way, mut stage) in full_in_each_way().into_iter().enumerate() {
        let before = stage.hits(0..1000);
        let answers = burst(&mut stage, 2000..2010, 40 * SMALL, 3);
        assert_eq!(answers, vec![Reserved::Refused(NoRoom::TooFewHosts); 10], "way {way}");
        assert_eq!(stage.hits(0..1000), before, "way {way}");
    }
}

#[test]
fn a_large_put_is_not_starved_by_small_ones_under_way() {
    let [on_disks, _, at_quota, _] = full_in_each_way();
    for mut stage in [on_disks, at_quota] {
        let (large, mut writing) = (stage.wanted(9000, 60 * SMALL), Vec::new());
        let is_granted = |round: u128| {
            let earlier = std::mem::take(&mut writing);
            for key in 2000 + 4 * round..2004 + 4 * round {
                let small = stage.wanted(key, SMALL);
                if let Reserved::Granted(grants) = stage.reserve(CLIENT, &small) {
                    writing.push((small, grants));
                }
            }
            earlier.into_iter().for_each(|(small, grants)| _ = stage.commit(CLIENT, &small, &grants));
            matches!(stage.reserve(CLIENT, &large), Reserved::Granted(_))
        };
        assert!((0..10).any(is_granted));
    }
}

#[test]
fn copies_under_way_count_toward_the_record_limit() {
    let [.., mut stage] = full_in_each_way();
    let answers = burst(&mut stage, 2000..2100, SMALL, 2);
    let granted = answers.iter().filter(|answer| matches!(answer, Reserved::Granted(_))).count() as u64;
    assert_eq!(stage.master.catalog().records() + 2 * granted, ROOM + ROOM / 16);
}

#[test]
fn a_small_put_near_a_quota_evicts_no_larger_object_until_its_like_have_paid_for_it() {
    let mut stage = Stage::new(0, |_| {});
    stage.add_disk(0.into(), 1 << 30, 1 << 16);
    for key in 0..200 {
        let large = stage.wanted(key, 15 * SMALL);
        stage.save(CLIENT, &large);
    }
    let used = stage.master.status().used;
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(used / 99 * 100) });
    for puts in 1..=100 {
        stage.put(1000 + u128::from(puts));
        assert!(used + puts * 4096 - stage.master.status().used <= 2 * puts * 4096);
    }
    assert!(stage.master.status().used < used, "the headroom is being won back");
}

#[test]
fn a_put_may_take_minutes_while_its_disk_is_written() {
    for (percent, expected) in [(1, Committed::Saved), (0, Committed::Gone)] {
        let mut stage = Stage::with_nodes(1);
        let slow = Reserve { hold_ms: 600_000, ..stage.wanted(0, SMALL) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &slow) else { panic!() };
        stage.node(0).load.write = used(percent);
        stage.pass_ms(200_000);
        assert_eq!(stage.commit(CLIENT, &slow, &grants), Some(expected));
    }
}

#[test]
fn puts_that_give_up_waiting_for_room_do_not_keep_it_from_others() {
    let mut stage = Stage::new(0, |_| {});
    stage.add_disk(0.into(), 4000 * 4096, 1 << 16);
    (0..4200).for_each(|key| _ = stage.put(key));
    for round in 10..30 {
        let puts = Vec::from_iter((1000 * round..1000 * round + 300).map(|key| stage.wanted(key, SMALL)));
        let granted = |put| match stage.reserve(CLIENT, put) {
            Reserved::Granted(grants) => Some((put, grants)),
            _ => None,
        };
        let writing = Vec::from_iter(puts.iter().filter_map(granted));
        assert!(writing.len() >= 80, "{} in round {round}", writing.len());
        writing.into_iter().for_each(|(put, grants)| _ = stage.commit(CLIENT, put, &grants));
    }
}

#[test]
fn a_frozen_writer_holds_up_other_puts_for_seconds_and_costs_little() {
    let one_full_disk = |blocks: u64, max_extents| {
        let mut stage = Stage::new(0, |_| {});
        stage.add_disk(0.into(), blocks * 4096, max_extents);
        (0..1000).for_each(|key| _ = stage.put(key));
        stage
    };
    for (blocks, puts) in [(1, 100), (60, 1)] {
        let [_, _, at_quota, _] = full_in_each_way();
        for mut stage in [one_full_disk(ROOM, 1 << 16), one_full_disk(1 << 16, ROOM), at_quota] {
            let mut frozen = Vec::from_iter((2000..2000 + puts).map(|key| stage.wanted(key, blocks * SMALL)));
            for _ in 0..3 {
                frozen.retain(|put| {
                    stage.reserve(CLIENT, &Reserve { hold_ms: 600_000, ..put.clone() }) == Reserved::Later
                });
            }
            assert!(frozen.len() < puts as usize);
            stage.pass_ms(11_000);
            (3000..3100).for_each(|key| _ = stage.put(key));
            let large = stage.wanted(3100, 25 * SMALL);
            stage.save(CLIENT, &large);
            for round in 4..7 {
                let objects =
                    (round * 1000..round * 1000 + 100).map(|key| stage.wanted(key, SMALL).objects[0].clone()).collect();
                let stalling = Request::Reserve(Reserve::new(objects, 600_000));
                (0..3).for_each(|_| _ = stage.try_ask(CLIENT, stalling.clone()));
                stage.pass_ms(11_000);
            }
            // Twice what may be under way at once, and the one large put.
            let stored = stage.hits(0..3100) as u64 + 25;
            assert!(stored + blocks >= ROOM * 90 / 100, "{stored}");
        }
    }
}

#[test]
fn small_puts_at_a_quota_do_not_wait_behind_large_ones() {
    let [_, _, mut stage, _] = full_in_each_way();
    let [first, second] = [9000, 9001].map(|key| stage.wanted(key, 60 * SMALL));
    assert!((0..3).any(|_| matches!(stage.reserve(CLIENT, &first), Reserved::Granted(_))));
    for key in 2000..2100 {
        assert_eq!(stage.reserve(CLIENT, &second), Reserved::Later);
        stage.put(key);
    }
}

#[test]
fn a_frozen_writer_holds_up_no_put_at_the_record_limit_and_costs_no_object() {
    let [.., mut stage] = full_in_each_way();
    let frozen = (2000..2100).map(|key| stage.wanted(key, SMALL).objects[0].clone()).collect();
    let frozen = Reserve::new(frozen, 600_000);
    let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, Request::Reserve(frozen.clone())) else { panic!() };
    stage.pass_ms(11_000);
    let waiting = stage.wanted(3000, SMALL);
    assert_eq!(stage.reserve(CLIENT, &waiting), Reserved::Later);
    stage.pass_ms(100);
    assert_eq!(stage.hits(0..1000) as u64, ROOM);
    (3000..3100).for_each(|key| _ = stage.put(key));

    // It was only slow. Some of its writes count, so that it comes to an end.
    let mut saved = 0;
    for (wanted, answer) in frozen.objects.iter().cloned().zip(answers) {
        let Reserved::Granted(grants) = answer else { continue };
        saved += u64::from(stage.commit(CLIENT, &Reserve::new(vec![wanted], 0), &grants) == Some(Committed::Saved));
    }
    assert_eq!(saved, ROOM / 32);
}

#[test]
fn large_puts_at_a_quota_are_served_in_order() {
    let [_, _, mut stage, _] = full_in_each_way();
    let mut waiting = Vec::from_iter((9000..9005).map(|key| stage.wanted(key, 60 * SMALL)));
    waiting.iter().for_each(|put| stage.leave_waiting(CLIENT, put));
    let mut served = Vec::new();
    // Those that have waited least ask again soonest.
    waiting.reverse();
    for _ in 0..20 {
        waiting.retain(|put| {
            let Reserved::Granted(grants) = stage.reserve(CLIENT, put) else { return true };
            served.push(put.objects[0].identity.key);
            stage.commit(CLIENT, put, &grants) != Some(Committed::Saved)
        });
    }
    assert_eq!(served, Vec::from_iter((9000..9005u128).map(Into::into)));
}

#[test]
fn large_puts_that_wait_at_the_primary_are_served_in_order() {
    let [_, _, mut stage, _] = full_in_each_way();
    let mut waiting = Vec::from_iter((9000..9005).map(|key| stage.wanted(key, 60 * SMALL)));
    waiting.iter().for_each(|put| stage.leave_waiting(CLIENT, put));
    let mut served = Vec::new();
    // Those that have waited least ask again soonest.
    waiting.reverse();
    let mut asked = Vec::from_iter(waiting.iter().map(|put| (put, stage.post(CLIENT, Request::Reserve(put.clone())))));
    stage.settle();
    for _ in 0..20 {
        asked.retain(|&(put, id)| {
            let Some(Reply::Reserved(answers)) = stage.reply(id) else { return true };
            let [Reserved::Granted(grants)] = &answers[..] else { panic!("{answers:?}") };
            served.push(put.objects[0].identity.key);
            stage.commit(CLIENT, put, grants) != Some(Committed::Saved)
        });
    }
    assert_eq!(served, Vec::from_iter((9000..9005u128).map(Into::into)));
}

#[test]
fn large_puts_that_have_given_up_keep_no_place_at_a_quota() {
    let [_, _, mut stage, _] = full_in_each_way();
    let first = stage.wanted(9000, 60 * SMALL);
    stage.leave_waiting(CLIENT, &first);
    for key in 9001..9005 {
        let hasty = Reserve { hold_ms: 100, ..stage.wanted(key, 60 * SMALL) };
        assert_eq!(stage.reserve(CLIENT, &hasty), Reserved::Later);
    }
    stage.save(CLIENT, &first);
    stage.pass_ms(100);
    let next = stage.wanted(9005, 60 * SMALL);
    stage.save(CLIENT, &next);
}

#[test]
fn a_put_that_cannot_fit_beside_the_pins_has_no_other_put_evict_for_it() {
    let [_, _, mut stage, _] = full_in_each_way();
    for key in 1000..1000 + u128::from(ROOM / 5) {
        let pinned = Reserve { pin: true, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &pinned);
    }
    let before = stage.hits(0..2000);
    let [under_way, small] = [2000, 2001].map(|key| stage.wanted(key, 10 * SMALL));
    assert!(matches!(stage.reserve(CLIENT, &under_way), Reserved::Granted(_)));
    let large = Reserve { copies: 2, ..stage.wanted(9000, ROOM * 45 / 100 * SMALL) };
    for _ in 0..50 {
        let answer = stage.reserve(CLIENT, &large);
        stage.reserve(CLIENT, &small);
        stage.pass_ms(10);
        assert!(stage.hits(0..2000) + 20 >= before);
        assert_eq!(answer, Reserved::Refused(NoRoom::Pinned));
    }
}

#[test]
fn a_writer_that_froze_while_there_was_room_holds_up_no_put_once_there_is_none() {
    let one_disk = |blocks: u64, max_extents| {
        let mut stage = Stage::new(0, |_| {});
        stage.add_disk(0.into(), blocks * 4096, max_extents);
        stage
    };
    let mut at_quota = one_disk(1 << 16, 1 << 16);
    at_quota.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(ROOM * 4096) });
    for mut stage in [one_disk(ROOM, 1 << 16), one_disk(1 << 16, ROOM), at_quota] {
        let stall = |stage: &mut Stage, first: u128| {
            let objects = (first..first + 100).map(|key| stage.wanted(key, SMALL).objects[0].clone()).collect();
            let stalling = Request::Reserve(Reserve::new(objects, 600_000));
            (0..3).for_each(|_| _ = stage.try_ask(CLIENT, stalling.clone()));
            stage.pass_ms(11_000);
        };
        stall(&mut stage, 2000);
        (0..1000).for_each(|key| _ = stage.put(key));
        (3..6).for_each(|round| stall(&mut stage, round * 1000));
        let hits = stage.hits(0..1000) as u64;
        assert!(hits + 100 >= ROOM * 95 / 100, "{hits}");
    }
}

#[test]
fn smaller_puts_do_not_starve_one_that_just_fits_a_quotas_headroom() {
    let [_, _, mut stage, _] = full_in_each_way();
    let middling = stage.wanted(9000, ROOM / 33 * SMALL);
    let (mut keys, mut under_way) = (10_000.., std::collections::VecDeque::new());
    let mut is_granted = |round| {
        // The small ones ask first, and fill what may be under way.
        for key in keys.by_ref().take(ROOM as usize / 10) {
            let small = stage.wanted(key, SMALL);
            if let Reserved::Granted(grants) = stage.reserve(CLIENT, &small) {
                under_way.push_back((small, grants));
            }
        }
        let is_granted = round > 2 && matches!(stage.reserve(CLIENT, &middling), Reserved::Granted(_));
        for (small, grants) in under_way.drain(..under_way.len().div_ceil(3)) {
            assert_eq!(stage.commit(CLIENT, &small, &grants), Some(Committed::Saved));
        }
        stage.pass_ms(10);
        is_granted
    };
    assert!((0..30).any(&mut is_granted));
}
