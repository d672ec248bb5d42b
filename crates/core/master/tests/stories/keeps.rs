//! A block that is said to be kept is not evicted before its time. One disk has room for 64 blocks, and may keep 16.

mod copies;
mod limits;
mod reserve;

use std::{ops::Range, time::Duration};

use kvkeep_protocol::{
    Blocks, NamespaceId,
    admin::{AdminRequest, TenantStatus},
    objects::{Kept::*, NotKept::*, *},
};

use crate::stage::*;

fn request(keys: Range<u128>, seconds: u32) -> Request {
    Request::Keep(Keep { keys: keys.map(Into::into).collect(), prefix: true, seconds, least_life_ms: seconds * 1000 })
}

#[track_caller]
fn keep(stage: &mut Stage, keys: Range<u128>, seconds: u32) -> Vec<(Kept, u32)> {
    let Some(Reply::Kept(answers)) = stage.try_ask(CLIENT, request(keys, seconds)) else { panic!() };
    answers
}

#[track_caller]
fn put_and_keep(stage: &mut Stage, keys: Range<u128>, seconds: u32) {
    keys.clone().for_each(|key| _ = stage.put(key));
    assert_eq!(keep(stage, keys.clone(), seconds), [(Yes, keys.count() as u32)]);
}

fn flood(stage: &mut Stage) {
    let first = 10_000 + u128::from(stage.fresh());
    (first..first + 1000).for_each(|key| _ = stage.put(key));
    assert!(stage.hits(first..first + 1000) < 500);
}

fn own(stage: &Stage) -> TenantStatus {
    stage.master.status().tenants.remove(0)
}

fn kept_blocks(stage: &Stage) -> u64 {
    own(stage).kept / 4096
}

fn problem(stage: &Stage, kind: &str) -> Option<String> {
    stage.master.status().problems.into_iter().find(|it| it.kind == kind).map(|it| it.message)
}

fn save_run(stage: &mut Stage, keys: Range<u128>) -> Reserve {
    let (object, keys) = (u128::from(stage.fresh()).into(), keys.map(Into::into).collect());
    let blocks = Blocks { object, block_size: 1000, first: 0, keys };
    let reserve = Reserve::new(vec![Wanted::new(&blocks, blocks.shape().footprint(), None)], 1000);
    stage.save(CLIENT, &reserve);
    reserve
}

/// Of two nodes, only the first takes these.
fn keep_on_first(keys: Range<u128>, seconds: u32) -> Stage {
    let mut stage = Stage::with_nodes(2);
    for key in keys.clone() {
        let request = Reserve { avoid: vec![1.into()], ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &request);
    }
    assert_eq!(keep(&mut stage, keys.clone(), seconds), [(Yes, keys.count() as u32)]);
    stage
}

#[test]
fn a_keep_outlasts_floods_and_restarts_and_ends_on_time_however_much_it_is_used() {
    let mut stage = Stage::new(1, |config| config.consensus.snapshot_after_bytes = 20_000);
    put_and_keep(&mut stage, 0..5, 60);
    stage.master.snapshot_now();
    stage.pass_ms(100);
    put_and_keep(&mut stage, 5..10, 60);
    let end = stage.now + Duration::from_secs(60);
    for _ in 0..2 {
        flood(&mut stage);
        stage.restart();
        let again = stage.wanted(9, SMALL);
        assert_eq!((stage.hits(0..10), stage.reserve(CLIENT, &again)), (10, Reserved::Exists));
    }
    stage.pass_ms((end - stage.now).as_millis() as u64);
    assert_eq!((kept_blocks(&stage), stage.hits(0..10)), (10, 10));
    stage.pass_ms(4000);
    assert_eq!((own(&stage).pinned, stage.hits(0..10)), (0, 10));
}

#[test]
fn asking_again_extends_a_keep_and_never_shortens_it() {
    let mut stage = Stage::with_nodes(1);
    put_and_keep(&mut stage, 0..10, 10);
    assert_eq!(keep(&mut stage, 0..4, 30), [(Yes, 4)]);
    assert_eq!(keep(&mut stage, 0..10, 1), [(Yes, 10)]);
    for (ms, blocks) in [(10_000, 10), (3000, 4), (17_000, 4), (3000, 0)] {
        stage.pass_ms(ms);
        assert_eq!(kept_blocks(&stage), blocks);
    }
}

#[test]
fn a_prefix_is_kept_as_far_as_it_can_be_and_the_answer_says_why() {
    let mut stage = Stage::with_nodes(1);
    (0..30).filter(|&key| key != 3).for_each(|key| _ = stage.put(key));
    assert_eq!(keep(&mut stage, 0..30, 60), [(Yes, 3), (No(Missing), 1)]);
    let brief = Reserve { ttl_s: 59, ..stage.wanted(3, SMALL) };
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &brief) else { panic!() };
    assert_eq!(keep(&mut stage, 0..30, 60), [(Yes, 3), (Later, 1)]);
    stage.commit(CLIENT, &brief, &grants);
    assert_eq!(keep(&mut stage, 0..30, 60), [(Yes, 3), (No(Expires), 1)]);
    assert_eq!(keep(&mut stage, 0..30, 50), [(Yes, 16), (No(DiskLimit), 1)]);
    assert_eq!(own(&stage).kept, own(&stage).keep_limit);
    assert_eq!(keep(&mut stage, 0..16, 55), [(Yes, 16)], "an extension takes no room");
    assert!(matches!(stage.try_ask(CLIENT, request(0..1, 1 << 20)), Some(Reply::Invalid(_))));
}

#[test]
fn keeps_leave_records_and_index_slots_to_other_puts() {
    let mut few_slots = Stage::with_nodes(0);
    few_slots.add_disk(0.into(), 1 << 30, 40);
    let mut few_records = Stage::new(0, |config| config.max_records = 40);
    few_records.add_disk(0.into(), 1 << 30, 10_000);
    for (mut stage, why) in [(few_slots, DiskLimit), (few_records, RecordLimit)] {
        (0..32).for_each(|key| _ = stage.put(key));
        assert_eq!(keep(&mut stage, 0..32, 60), [(Yes, 30), (No(why), 1)]);
        flood(&mut stage);
        assert_eq!(stage.hits(0..30), 30);
    }
}

#[test]
fn a_keep_that_meets_an_eviction_is_true_or_declined() {
    let mut stage = Stage::with_nodes(1);
    (0..12).for_each(|key| _ = stage.put(key));
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(48 * 4096) });
    let large = stage.wanted(99, 42 * SMALL);
    stage.hold_log = true;
    assert_eq!(stage.reserve(CLIENT, &large), Reserved::Later);
    let asked = Vec::from_iter((0..12).map(|key| (key, stage.post(CLIENT, request(key..key + 1, 60)))));
    stage.settle();
    stage.hold_log = false;
    stage.pass_ms(3000);
    let is_kept = |&(_, id): &_| stage.reply(id).unwrap() == Reply::Kept(vec![(Yes, 1)]);
    let kept = Vec::from_iter(asked.into_iter().filter(is_kept));
    assert!((1..12).contains(&kept.len()));
    flood(&mut stage);
    assert!(kept.iter().all(|&(key, _)| stage.hits(key..key + 1) == 1));
}

#[test]
fn a_lowered_quota_waits_and_nothing_is_extended_meanwhile() {
    let mut stage = Stage::with_nodes(1);
    put_and_keep(&mut stage, 0..16, 20);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(8 * 4096) });
    stage.pass_ms(19_000);
    assert_eq!((keep(&mut stage, 0..16, 20), stage.hits(0..16)), (vec![(No(TenantLimit), 1)], 16));
    assert!(problem(&stage, "quota_waits").is_some());
    stage.pass_ms(4000);
    assert!(stage.hits(0..16) <= 8 && problem(&stage, "quota_waits").is_none());
}

#[test]
fn a_drain_moves_kept_blocks_and_waits_for_those_that_fit_nowhere() {
    let mut stage = Stage::with_nodes(1);
    put_and_keep(&mut stage, 0..16, 20);
    stage.add_disk(1.into(), 8 * 4096, 100);
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(19_000);
    assert!(stage.namespace(1).objects > 0);
    assert_eq!((keep(&mut stage, 0..16, 20), stage.hits(0..16)), (vec![(No(DiskLimit), 1)], 16));
    assert!(problem(&stage, "copies_stuck").unwrap().contains("kept"));
    stage.pass_ms(10_000);
    assert_eq!(stage.namespace(0).objects, 0);
}

#[test]
fn a_run_is_kept_whole_but_its_dead_block_only_once_it_is_saved_again() {
    let mut stage = Stage::with_nodes(1);
    let object = save_run(&mut stage, 0..8).objects[0].identity.object;
    stage.try_ask(CLIENT, Request::Remove { key: 2.into(), object: Some(object) });
    assert_eq!(keep(&mut stage, 0..5, 60), [(Yes, 2), (No(Missing), 1)]);
    save_run(&mut stage, 2..3);
    assert_eq!(keep(&mut stage, 0..5, 60), [(Yes, 5)]);
    assert_eq!(own(&stage).kept, own(&stage).used);
    flood(&mut stage);
    assert_eq!(stage.hits(0..8), 8);
}

#[test]
fn a_pin_outlasts_the_keep_of_its_object() {
    let mut stage = Stage::with_nodes(1);
    let pinned = Reserve { pin: true, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &pinned);
    assert_eq!(keep(&mut stage, 0..1, 1), [(Yes, 1)]);
    stage.pass_ms(5000);
    assert_eq!((own(&stage).kept, own(&stage).pinned), (0, 4096));
}

#[test]
fn a_put_that_replaces_a_kept_block_while_its_disk_is_away_takes_the_keep_over_or_is_declined() {
    let mut stage = keep_on_first(0..30, 60);
    stage.node(0).beating = false;
    stage.pass_ms(2000);
    assert_eq!(keep(&mut stage, 0..1, 1), [(No(Offline), 1)]);
    (0..10).for_each(|key| _ = stage.put(key));
    let larger = stage.wanted(10, 3 * SMALL);
    assert_eq!(stage.reserve(CLIENT, &larger), Reserved::Declined);
    stage.node(0).beating = true;
    stage.pass_ms(1000);
    flood(&mut stage);
    assert_eq!((stage.hits(0..30), kept_blocks(&stage)), (30, 30));
}

#[test]
fn a_removal_a_purge_and_the_loss_of_a_disk_each_end_a_keep() {
    for end in [AdminRequest::Purge(tenant()), AdminRequest::Forget(0.into())] {
        let mut stage = keep_on_first(0..10, 3600);
        let Found::Hit(stored) = stage.find(0) else { panic!() };
        stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(stored.object) });
        assert_eq!((stage.hits(0..10), kept_blocks(&stage)), (9, 9));
        stage.node(0).beating = matches!(end, AdminRequest::Purge(_));
        stage.pass_ms(2000);
        stage.admin(end);
        assert_eq!((stage.hits(0..10), stage.master.catalog().pinned().bytes), (0, 0));
    }
}

#[test]
fn a_copy_that_is_made_while_its_keep_is_in_the_log_is_not_evicted() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.add_node(1.into());
    stage.node(1).slow_copies = Some(Vec::new());
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(16 * 4096) });
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(2000);
    stage.hold_log = true;
    stage.end_slow_copies(1);
    let mut asked = None;
    stage.store_held_after(|stage| {
        asked = Some(stage.post(CLIENT, request(0..1, 60)));
        stage.settle();
    });
    assert_eq!((stage.namespace(1).objects, kept_blocks(&stage)), (1, 0));
    let whole_quota = stage.wanted(99, 16 * SMALL);
    stage.reserve(CLIENT, &whole_quota);
    stage.hold_log = false;
    stage.pass_ms(100);
    assert_eq!((stage.reply(asked.unwrap()), stage.hits(0..1)), (Some(Reply::Kept(vec![(Yes, 1)])), 1));
}

#[test]
fn a_block_whose_disk_is_back_is_not_kept_while_a_put_may_still_replace_it() {
    let mut stage = keep_on_first(0..1, 1);
    stage.node(0).beating = false;
    stage.pass_ms(5000);
    let put = stage.wanted(0, SMALL);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &Reserve { hold_ms: 9000, ..put.clone() }) else { panic!() };
    stage.node(0).beating = true;
    stage.pass_ms(1000);
    assert_eq!((stage.hits(0..1), keep(&mut stage, 0..1, 60)), (1, vec![(Later, 1)]));
    assert_eq!(stage.commit(CLIENT, &put, &grants), Some(Committed::Saved));
    assert_eq!(keep(&mut stage, 0..1, 60), [(Yes, 1)]);
}

#[test]
fn a_put_that_would_expire_first_does_not_replace_a_kept_block() {
    let mut stage = keep_on_first(0..2, 60);
    let both = Reserve { avoid: vec![1.into()], ttl_s: 600, ..stage.wanted(2, SMALL) };
    stage.save(CLIENT, &both);
    assert_eq!(keep(&mut stage, 2..3, 599), [(Yes, 1)]);
    stage.node(0).beating = false;
    stage.pass_ms(2000);
    let brief = Reserve { ttl_s: 50, ..stage.wanted(0, SMALL) };
    assert_eq!(stage.reserve(CLIENT, &brief), Reserved::Declined);
    // The second keep's end was rounded up, past the time to live of either value.
    for (key, ttl_s) in [(1, 70), (2, 599)] {
        let lasting = Reserve { ttl_s, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &lasting);
    }
    stage.node(0).beating = true;
    stage.pass_ms(57_000);
    assert_eq!((stage.hits(0..3), kept_blocks(&stage)), (3, 3));
}

#[test]
fn a_tenant_at_its_limit_can_save_again_what_it_kept_on_a_disk_that_is_away() {
    let mut stage = keep_on_first(0..10, 60);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(40 * 4096) });
    assert_eq!(own(&stage).kept, own(&stage).keep_limit);
    stage.node(0).beating = false;
    stage.pass_ms(2000);
    let larger = stage.wanted(0, 2 * SMALL);
    assert_eq!(stage.reserve(CLIENT, &larger), Reserved::Declined);
    (0..10).for_each(|key| _ = stage.put(key));
    flood(&mut stage);
    assert_eq!((stage.hits(0..10), kept_blocks(&stage)), (10, 10));
}

#[test]
fn a_drain_of_kept_blocks_leaves_room_for_puts() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 2048 * 4096, 10_000);
    put_and_keep(&mut stage, 0..400, 30);
    stage.add_disk(1.into(), 256 * 4096, 10_000);
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(15_000);
    flood(&mut stage);
    assert!((192..230).contains(&(400 - stage.namespace(0).objects)));
    assert_eq!((keep(&mut stage, 0..400, 30), stage.hits(0..400)), (vec![(No(DiskLimit), 1)], 400));
    assert!(problem(&stage, "copies_stuck").unwrap().contains("kept"));
    stage.pass_ms(30_000);
    assert_eq!(stage.namespace(0).objects, 0);
}

#[test]
fn status_says_when_keeps_fill_a_lowered_record_limit() {
    let mut stage = Stage::with_nodes(1);
    put_and_keep(&mut stage, 0..16, 20);
    stage.configure = |config| config.max_records = 12;
    stage.restart();
    assert!(stage.hits(0..16) == 16 && problem(&stage, "record_limit_waits").is_some());
    stage.pass_ms(25_000);
    assert!(stage.hits(0..16) <= 12 && problem(&stage, "record_limit_waits").is_none());
}

/// B710.
#[test]
fn a_kept_object_is_repaired_and_drained_while_a_lowered_quota_waits_for_it() {
    let mut stage = Stage::with_nodes(4);
    let put = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    let grants = stage.save(CLIENT, &put);
    assert_eq!(keep(&mut stage, 0..1, 600), [(Yes, 1)]);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(1) });
    stage.nodes.get_mut(&grants[0].namespace).unwrap().beating = false;
    stage.pass_ms(2000);
    stage.admin(AdminRequest::Forget(grants[0].namespace));
    stage.admin(AdminRequest::Drain { namespace: grants[1].namespace, on: true });
    stage.pass_ms(5000);
    let Found::Hit(stored) = stage.find(0) else { panic!() };
    assert!(stored.copies.len() == 2 && stored.copies.iter().all(|it| it.namespace != grants[1].namespace));
}

/// Fills a disk with a kept object of `kept` blocks after each of `plain` blocks. Gives the kept keys.
fn among_scattered_keeps(disk_bytes: u64, kept: u64, plain: u64) -> (Stage, Range<u128>) {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), disk_bytes, 1 << 18);
    let keys = 0..(disk_bytes / 4096 / (kept + plain)).into();
    // All are placed before any is evicted, or the disk's headroom would be one clear stretch.
    let mut reserve = |key, blocks| {
        let put = stage.wanted(key, blocks * SMALL);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &put) else { panic!() };
        (put, grants)
    };
    for (key, pair) in
        Vec::from_iter(keys.clone().map(|key| (key, [reserve(1_000_000 + key, plain), reserve(key, kept)])))
    {
        pair.iter().for_each(|(put, grants)| _ = stage.commit(CLIENT, put, grants));
        assert_eq!(keep(&mut stage, key..key + 1, 600), [(Yes, 1)]);
    }
    (stage, keys)
}

fn is_saved(stage: &mut Stage, key: u128, size: u64) -> bool {
    let put = stage.wanted(key, size);
    match (0..100).map(|_| (stage.pass_ms(10), stage.reserve(CLIENT, &put)).1).find(|it| *it != Reserved::Later) {
        Some(Reserved::Granted(grants)) => stage.commit(CLIENT, &put, &grants) == Some(Committed::Saved),
        _ => false,
    }
}

/// B763.
#[test]
fn scattered_keeps_move_aside_for_large_puts_on_a_full_disk() {
    for (kept, plain) in [(1, 12), (1, 4)] {
        let (mut stage, keys) = among_scattered_keeps(32 << 20, kept, plain);
        let mut last_size = 0;
        for (key, size) in (2_000_000..).zip([4 << 20, 8 << 20, 4 << 20]) {
            let used = stage.namespace(0).used;
            assert!(is_saved(&mut stage, key, size));
            assert!(stage.namespace(0).used + size + last_size > used, "twice its size goes, and one large object");
            last_size = size;
        }
        stage.restart_node(0.into());
        assert_eq!((stage.hits(keys.clone()) as u128, u128::from(kept_blocks(&stage))), (keys.end, keys.end));
    }
}

/// B764.
#[test]
fn a_lenders_keeps_go_to_the_nodes_and_then_to_its_own_disk_up_to_the_limit_shown() {
    let mut stage = Stage::with_nodes(1);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 16 * 4096, 1000);
    let mut save = |key, will_keep| {
        let put = Reserve { own_disk: Some(9.into()), will_keep, ..stage.wanted(key, SMALL) };
        let home = stage.save(CLIENT, &put)[0].namespace;
        (home, will_keep && keep(&mut stage, key..key + 1, 600) == [(Yes, 1)])
    };
    assert_eq!(save(100, false), (9.into(), false));
    (0..16).for_each(|key| assert_eq!(save(key, true), (0.into(), true)));
    (16..29).for_each(|key| assert_eq!(save(key, true), (9.into(), key < 28)));
    assert_eq!(own(&stage).kept, own(&stage).keep_limit);
    stage.node(9).beating = false;
    stage.pass_ms(2000);
    assert_eq!(stage.hits(0..16), 16);
}

#[test]
fn scattered_keeps_move_aside_while_small_puts_are_always_under_way() {
    let (mut stage, keys) = among_scattered_keeps(512 << 20, 1, 12);
    let large = stage.wanted(2_000_000, 8 << 20);
    assert!((3_000_000..3_000_100).any(|key| {
        let small = stage.wanted(key, 12 * SMALL);
        stage.reserve(CLIENT, &small);
        stage.pass_ms(10);
        matches!(stage.reserve(CLIENT, &large), Reserved::Granted(_))
    }));
    assert_eq!(stage.hits(keys.clone()) as u128, keys.end);
}

/// B765.
#[test]
fn a_keep_brings_back_a_copy_that_a_lent_disk_had_evicted_though_the_nodes_are_full() {
    let mut stage = Stage::with_nodes(2);
    flood(&mut stage);
    stage.lent.push(9.into());
    stage.add_node(9.into());
    stage.leave_copies_short(|stage| {
        let twice = Reserve { copies: 2, own_disk: Some(9.into()), ..stage.wanted(0, SMALL) };
        stage.save(CLIENT, &twice);
        for key in 1000..2000 {
            let own = Reserve { own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &own);
        }
    });
    let copies = |stage: &mut Stage| {
        stage.pass_ms(2000);
        let Found::Hit(stored) = stage.find(0) else { panic!() };
        stored.copies.len()
    };
    assert_eq!(copies(&mut stage), 1);
    assert_eq!((stage.keep(0..1), stage.homes(0).len()), (1, 2));
    assert_eq!(copies(&mut stage), 2);
}

/// B820 and B1102.
#[test]
fn a_lenders_keeps_stay_on_its_own_disk_once_no_node_is_worth_the_wait() {
    for is_silent in [true, false] {
        let mut stage = Stage::with_nodes(3);
        stage.lent.extend([8, 9].map(NamespaceId::from));
        [8, 9].into_iter().for_each(|disk| stage.add_node(disk.into()));
        (0..3).for_each(|node| stage.node(node).beating = !is_silent);
        stage.pass_ms(2000);
        let avoid = Vec::from_iter((0..3).map(NamespaceId::from));
        let early = Reserve { own_disk: Some(9.into()), will_keep: true, avoid, ..stage.wanted(99, SMALL) };
        if is_silent {
            assert_eq!(stage.reserve(CLIENT, &early), Reserved::Later);
        } else {
            assert!(early.avoid.contains(&stage.save(CLIENT, &early)[0].namespace));
            (0..3u128).for_each(|node| stage.node(node).beating = false);
        }
        stage.pass_ms(12_000);
        let mut save = |key, own_disk| {
            let put = Reserve { own_disk, will_keep: true, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put)[0].namespace
        };
        (0..10).for_each(|key| assert_eq!(save(key, Some(9.into())), 9.into()));
        // A worker that lends nothing has only the others' disks, and its keeps hold there too.
        (10..20).for_each(|key| _ = save(key, None));
        assert_eq!(keep(&mut stage, 0..20, 600), [(Yes, 20)]);
        for key in 1000..2000 {
            let own = Reserve { own_disk: Some((8 + key % 2).into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &own);
        }
        assert_eq!(stage.hits(0..20), 20);
    }
}

/// B821.
#[test]
fn a_put_of_any_size_among_scattered_keeps_is_saved_or_evicts_nothing() {
    for (kept, plain) in [(1, 12), (3, 10), (20, 70)] {
        for percent in (10..100).step_by(3) {
            let (mut stage, _) = among_scattered_keeps(32 << 20, kept, plain);
            let used = stage.namespace(0).used;
            let is_saved = is_saved(&mut stage, 2_000_000, (32 << 20) * percent / 100);
            assert!(is_saved || percent > 70 && stage.namespace(0).used == used, "{percent}% among {kept} and {plain}");
        }
    }
}

/// B763.
#[test]
fn a_large_put_evicts_nothing_on_a_node_that_has_just_frozen() {
    let (mut stage, _) = among_scattered_keeps(32 << 20, 1, 12);
    let (used, large) = (stage.namespace(0).used, stage.wanted(2_000_000, 8 << 20));
    (stage.node(0).beating, stage.node(0).is_deaf, stage.node(0).slow_copies) = (false, true, Some(Vec::new()));
    for _ in 0..30 {
        stage.pass_ms(100);
        assert_eq!((stage.reserve(CLIENT, &large), stage.namespace(0).used), (Reserved::Later, used));
    }
    (stage.node(0).beating, stage.node(0).is_deaf, stage.node(0).slow_copies) = (true, false, None);
    stage.pass_ms(500);
    assert!(is_saved(&mut stage, 2_000_000, 8 << 20));
}

#[test]
fn a_disk_that_cannot_move_its_keeps_evicts_in_vain_once_and_is_tried_again_after_a_rest() {
    let (mut stage, keys) = among_scattered_keeps(32 << 20, 1, 12);
    stage.node(0).refuses_copies = true;
    let first = stage.wanted(2_000_000, 8 << 20);
    let mut answers = (0..100).map(|_| (stage.pass_ms(100), stage.reserve(CLIENT, &first)).1);
    assert_eq!(answers.find(|answer| *answer != Reserved::Later), Some(Reserved::Declined));
    (3_000_000..3_000_200).for_each(|key| assert!(is_saved(&mut stage, key, 12 * SMALL)));
    let used = stage.namespace(0).used;
    assert!(!is_saved(&mut stage, 2_000_001, 8 << 20) && stage.namespace(0).used == used);
    stage.node(0).refuses_copies = false;
    stage.pass_ms(10_000);
    assert!(is_saved(&mut stage, 2_000_002, 8 << 20));
    assert_eq!(stage.hits(keys.clone()) as u128, keys.end);
}
