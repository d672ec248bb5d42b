//! An object is pinned exactly when the log says so, with its chain.

use std::ops::Range;

use kvkeep_catalog::Name;
use kvkeep_protocol::{ConnectionId, Principal, TenantId, admin::AdminRequest, objects::*};

use crate::stage::*;

fn pinned(stage: &mut Stage, key: u128) -> Reserve {
    Reserve { pin: true, ..stage.wanted(key, SMALL) }
}

fn pin_stored(stage: &mut Stage, key: u128) {
    let request = pinned(stage, key);
    let answer = (0..2).map(|_| stage.reserve(CLIENT, &request)).find(|answer| *answer != Reserved::Later);
    assert_eq!(answer, Some(Reserved::Exists));
}

fn pin_all(stage: &mut Stage, client: ConnectionId, keys: Range<u128>, blocks: u64) {
    for key in keys {
        let request = Reserve { pin: true, ..stage.wanted(key, blocks * SMALL) };
        stage.save(client, &request);
    }
}

/// A cluster of this many nodes, in which these keys have been saved on the first, with `pin`.
fn with_pins_on_first(nodes: u128, keys: Range<u128>, configure: fn(&mut kvkeep_master::Config)) -> Stage {
    let mut stage = Stage::new(nodes, configure);
    for key in keys {
        let request = Reserve { avoid: (1..nodes).map(Into::into).collect(), ..pinned(&mut stage, key) };
        stage.save(CLIENT, &request);
    }
    stage
}

fn pins(stage: &Stage, keys: Range<u128>) -> Vec<u128> {
    let catalog = stage.master.catalog();
    keys.filter(|&key| catalog.pins().get(Name { tenant: tenant(), key: key.into() }).is_some()).collect()
}

fn restart_from_snapshot(stage: &mut Stage) {
    stage.master.snapshot_now();
    stage.pass_ms(100);
    stage.restart();
}

fn flood(stage: &mut Stage, puts: u128) {
    (10_000..10_000 + puts).for_each(|key| _ = stage.put(key));
    assert!(stage.hits(10_000..10_000 + puts) < puts as usize / 2);
}

fn has_file(stage: &Stage, prefix: &str) -> bool {
    stage.folder.files().keys().any(|name| name.starts_with(prefix))
}

#[test]
fn a_later_pin_outlasts_a_start_from_an_increment() {
    let mut stage = Stage::new(1, |config| config.consensus.snapshot_after_bytes = 20_000);
    (0..5).for_each(|key| _ = stage.put(key));
    stage.master.snapshot_now();
    stage.pass_ms(100);
    (5..10).for_each(|key| _ = stage.put(key));
    (0..10).for_each(|key| pin_stored(&mut stage, key));
    while !has_file(&stage, "increment-") {
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: None });
    }
    stage.pass_ms(1000);
    stage.restart();
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..10), 10);
}

#[test]
fn a_snapshot_has_the_pins_that_the_policy_has_yet_to_hear_of() {
    let mut stage = Stage::new(1, |config| config.least_policy_turn = 0);
    stage.slow_policy = Some(Vec::new());
    for key in 0..10 {
        let request = pinned(&mut stage, key);
        stage.save(CLIENT, &request);
    }
    stage.master.snapshot_now();
    stage.pass_ms(100);
    assert!(has_file(&stage, "snapshot-"));
    stage.slow_policy = None;
    stage.restart();
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..10), 10);
}

#[test]
fn a_key_exists_for_a_pinning_save_only_once_the_log_has_the_pin() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    let request = pinned(&mut stage, 0);
    stage.hold_log = true;
    for _ in 0..3 {
        assert_ne!(
            stage.try_ask(CLIENT, Request::Reserve(request.clone())),
            Some(Reply::Reserved(vec![Reserved::Exists]))
        );
    }
    stage.hold_log = false;
    stage.settle();
    assert_eq!(stage.reserve(CLIENT, &request), Reserved::Exists);
}

#[test]
fn stored_blocks_behind_a_missing_one_are_pinned_too() {
    let mut stage = Stage::with_nodes(1);
    (1..10).for_each(|key| _ = stage.put(key));
    let mut request = pinned(&mut stage, 0);
    request.objects = Vec::from_iter((0..10).map(|key| {
        let link = Link { parent: (key > 0).then(|| (key - 1).into()), depth: key as u16, is_last: key == 9 };
        Wanted { link: Some(link), ..stage.wanted(key, SMALL).objects.remove(0) }
    }));
    stage.reserve(CLIENT, &request);
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(1..10), 9);
}

#[test]
fn a_pin_that_meets_an_eviction_is_kept_or_not_confirmed() {
    for (has_lapsed, evicts_first) in [(false, false), (true, false), (true, true)] {
        let mut stage = Stage::with_nodes(1);
        let requests = Vec::from_iter((0..8).map(|key| pinned(&mut stage, key)));
        requests.iter().for_each(|it| _ = stage.save(CLIENT, &Reserve { pin: has_lapsed, ..it.clone() }));
        for _ in 0..if has_lapsed { 35 } else { 0 } {
            stage.pass_ms(60_000);
            stage.find(99);
        }
        let large = stage.wanted(100, 60 * SMALL);
        let confirmed = |stage: &mut Stage| {
            Vec::from_iter((0..8).filter(|&key| stage.reserve(CLIENT, &requests[key as usize]) == Reserved::Exists))
        };

        // The first is in one write to the log, and the second in the next.
        stage.hold_log = true;
        let mut kept = Vec::new();
        if evicts_first {
            assert_eq!(stage.reserve(CLIENT, &large), Reserved::Later);
        } else {
            kept = confirmed(&mut stage);
            stage.store_held_after(|stage| _ = stage.reserve(CLIENT, &large));
        }
        kept.extend(confirmed(&mut stage));
        stage.hold_log = false;
        stage.settle();
        // No pin can be confirmed while the log is held.
        (0..2).for_each(|_| kept.extend(confirmed(&mut stage)));
        assert!(!kept.is_empty());
        assert!(kept.iter().all(|&key| pins(&stage, key..key + 1) == [key]));
        kept.into_iter().for_each(|key| assert_eq!(stage.hits(key..key + 1), 1, "{has_lapsed}, {evicts_first}"));
    }
}

#[test]
fn pins_on_a_lent_disk_do_not_count_against_those_on_the_nodes() {
    let mut stage = with_pins_on_first(4, 0..40, |_| {});
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 8 * BLOCKS * 4096, 1000);
    for key in 100..200 {
        let request = Reserve { own_disk: Some(9.into()), ..pinned(&mut stage, key) };
        stage.save(CLIENT, &request);
    }
    flood(&mut stage, 2000);
    assert_eq!((stage.hits(0..40), stage.hits(100..200)), (40, 100));
}

/// Key 0 is on node 0, which has seen more puts than node 1, where it has a spare.
fn pinned_with_a_spare() -> Stage {
    let mut stage = Stage::with_nodes(1);
    (100..110).for_each(|key| _ = stage.put(key));
    let request = pinned(&mut stage, 0);
    stage.save(CLIENT, &request);
    stage.add_node(1.into());
    (stage.node(0).most_read, stage.node(0).load.send) = (vec![(0, 100)], used(200));
    stage.pass_ms(3000);
    (stage.node(0).most_read, stage.node(0).load.send) = (Vec::new(), used(0));
    assert_eq!(stage.namespace(1).objects, 1);
    // So that either's loss leaves most of the witnesses.
    stage.add_node(2.into());
    stage.pass_ms(3000);
    stage
}

#[test]
fn a_pinned_object_with_a_spare_outlasts_the_loss_of_either_node() {
    for (lost, restarts) in [(1, false), (1, true), (0, false), (0, true)] {
        let mut stage = pinned_with_a_spare();
        stage.nodes.remove(&lost.into());
        if restarts {
            stage.master.snapshot_now();
            stage.pass_ms(100);
            stage.restart();
        }
        stage.pass_ms(60_000);
        flood(&mut stage, 2000);
        assert_eq!(stage.hits(0..1), 1, "{lost}, {restarts}");
    }
}

#[test]
fn the_record_limit_lifts_no_pin_while_the_nodes_together_have_room_for_them() {
    let mut stage = with_pins_on_first(8, 0..50, |config| config.max_records = 80);
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..50), 50);
}

/// Saves and pins the blocks of a chain from `depth` on, one at a time.
fn pin_chain(stage: &mut Stage, keys: &[u128], depth: usize, copies: u8, own_disk: Option<u128>) {
    for depth in depth..keys.len() {
        let leading = keys[..depth].iter().map(|&key| key.into()).collect();
        let mut block = Reserve { copies, own_disk: own_disk.map(Into::into), leading, ..pinned(stage, keys[depth]) };
        block.avoid.extend(stage.lent.iter().filter(|_| own_disk.is_none()));
        let parent = depth.checked_sub(1).map(|parent| keys[parent].into());
        block.objects[0].link = Some(Link { parent, depth: depth as u16, is_last: depth + 1 == keys.len() });
        stage.save(CLIENT, &block);
    }
}

#[test]
fn a_lent_disk_keeps_to_its_own_bound_and_ends_no_pin_on_the_nodes() {
    for copies in [1, 2] {
        let mut stage = Stage::with_nodes(8);
        stage.lent.push(9.into());
        stage.add_node(9.into());
        stage.on_one_host(|stage| {
            pin_chain(stage, &Vec::from_iter(0..12), 0, copies, Some(9));
            pin_chain(stage, &Vec::from_iter(200..224), 0, copies, Some(9));
        });
        assert_eq!(pins(&stage, 200..224), [200, 201, 202, 203]);
        for talk in [100, 110] {
            pin_chain(&mut stage, &Vec::from_iter((0..12).chain(talk..talk + 10)), 12, copies, None);
        }
        for key in 1000..1300 {
            let own = Reserve { own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &own);
        }
        assert!(stage.hits(1000..1300) >= 44, "the lent disk keeps to its own bound");
        flood(&mut stage, 3000);
        assert_eq!((stage.hits(0..12), stage.hits(100..120)), (12, 20), "{copies}");
    }
}

#[test]
fn the_record_limit_lifts_no_pin_beside_unpinned_objects_on_other_disks() {
    let mut stage = Stage::new(1, |config| config.max_records = 200);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 1 << 30, 1000);
    // Of so many draws of disks, dozens are sure to find only these.
    for key in 0..140 {
        let request = Reserve { own_disk: Some(9.into()), ..pinned(&mut stage, key) };
        stage.save(CLIENT, &request);
    }
    for key in 10_000..14_000 {
        stage.put(key);
        stage.pass_ms(10);
    }
    assert_eq!(stage.hits(0..140), 140);
    assert!((55..=75).contains(&stage.hits(10_000..14_000)), "{}", stage.hits(10_000..14_000));
}

#[test]
fn puts_pass_over_any_number_of_disks_that_are_full_of_pins() {
    let mut stage = Stage::with_nodes(64);
    for key in 0..12 * BLOCKS as u128 {
        let request = Reserve { avoid: (12..64).map(Into::into).collect(), ..pinned(&mut stage, key) };
        stage.save(CLIENT, &request);
    }
    flood(&mut stage, 10_000);
    assert_eq!(stage.hits(0..12 * BLOCKS as u128), 12 * BLOCKS as usize);
}

#[test]
fn pins_may_fill_one_node_and_take_exactly_a_quarter_of_all() {
    let mut stage = with_pins_on_first(4, 0..60, |_| {});
    pin_all(&mut stage, CLIENT, 60..100, 1);
    flood(&mut stage, 2000);
    assert_eq!((stage.hits(0..64), stage.hits(64..100)), (64, 0));
}

#[test]
fn pins_leave_a_part_of_the_nodes_that_are_left_and_a_reboot_lifts_none() {
    let mut stage = with_pins_on_first(8, 0..40, |_| {});
    (1..8).for_each(|node| stage.node(node).beating = false);
    stage.pass_ms(30_000);
    flood(&mut stage, 200);
    assert_eq!(stage.hits(0..40), 40);
    pin_all(&mut stage, CLIENT, 100..300, 1);
    (1000..1200).for_each(|key| _ = stage.put(key));
    assert!(stage.hits(1000..1200) >= 12 && stage.hits(0..300) >= 40);
}

#[test]
fn small_pins_leave_a_quarter_of_the_record_limit_to_others() {
    let mut stage = Stage::new(0, |config| config.max_records = 200);
    stage.add_disk(0.into(), 1 << 30, 1 << 16);
    for key in 0..200 {
        let request = Reserve { pin: true, ..stage.wanted(key, if key < 190 { SMALL } else { 9 * SMALL }) };
        stage.save(CLIENT, &request);
    }
    flood(&mut stage, 1000);
    assert_eq!((stage.hits(0..190), stage.hits(190..200), stage.hits(10_000..11_000)), (150, 0, 50));
}

#[test]
fn a_pin_that_is_read_only_at_the_end_of_a_burst_does_not_lapse() {
    let mut stage = Stage::with_nodes(1);
    for key in 0..10 {
        let request = pinned(&mut stage, key);
        stage.save(CLIENT, &request);
    }
    stage.put(99);
    for _ in 0..35 {
        stage.pass_ms(60_000);
        let keys = Vec::from_iter([99u128; 10_000].into_iter().chain(0..5).map(Into::into));
        for keys in keys.chunks(1000).map(Vec::from) {
            let lookup = Lookup { keys, prefix: false, probe: false, asked: 0, wait_ms: 1000, yields: false };
            stage.post(CLIENT, Request::Lookup(lookup));
        }
        stage.settle();
    }
    flood(&mut stage, 2000);
    assert_eq!((stage.hits(0..5), stage.hits(5..10)), (5, 0));
}

/// Saves a chain of which only the last block is pinned.
fn pin_last_block(stage: &mut Stage, keys: &[u128]) {
    for depth in 0..keys.len() - 1 {
        let mut block = stage.wanted(keys[depth], SMALL);
        let parent = depth.checked_sub(1).map(|parent| keys[parent].into());
        block.objects[0].link = Some(Link { parent, depth: depth as u16, is_last: false });
        stage.save(CLIENT, &block);
    }
    pin_chain(stage, keys, keys.len() - 1, 1, None);
}

#[test]
fn the_blocks_that_lead_to_a_pin_are_pinned_head_first_and_end_no_other() {
    for restarts in [false, true] {
        let mut stage = Stage::with_nodes(4);
        pin_all(&mut stage, CLIENT, 0..10, 3);
        (1..=10).for_each(|chain| pin_last_block(&mut stage, &Vec::from_iter(chain * 100..chain * 100 + 10)));
        if restarts {
            restart_from_snapshot(&mut stage);
        }
        flood(&mut stage, 2000);
        let kept = Vec::from_iter((0..2000).filter(|&key| stage.hits(key..key + 1) == 1));
        assert_eq!(kept, Vec::from_iter([0..10, 100..110, 200..210, 300..310, 400..404].into_iter().flatten()));
    }
}

#[test]
fn a_tenant_pins_a_quarter_of_its_quota_and_ends_none_of_anothers() {
    for (scale, pins_stored_keys) in [(1, false), (1, true), (20, false), (20, true)] {
        let (mut stage, greedy, other) = (Stage::with_nodes(0), ConnectionId(3), TenantId::of("greedy"));
        (0..4u128).for_each(|node| stage.add_disk(node.into(), scale as u64 * BLOCKS * 4096, 10_000));
        stage.master.connected(greedy, Principal::Tenant(other));
        stage.admin(AdminRequest::SetQuota { tenant: other, bytes: Some(scale as u64 * 100 * 4096) });
        for key in 0..8 * scale {
            let request = Reserve { pin: true, ..stage.wanted(key, 3 * SMALL) };
            stage.save(CLIENT, &request);
        }
        for key in 0..90 * scale {
            let request = Reserve { pin: !pins_stored_keys, ..stage.wanted(key, SMALL) };
            stage.save(greedy, &request);
        }
        stage.pass_ms(200);
        // No time passes between these pins and the flood.
        for key in (0..90 * scale).filter(|_| pins_stored_keys) {
            let request = pinned(&mut stage, key);
            stage.reserve(greedy, &request);
        }
        flood(&mut stage, 1000 * scale);
        let kept = (0..90 * scale).filter(|&key| matches!(stage.find_as(greedy, key), Found::Hit(_))).count();
        assert_eq!(stage.hits(0..8 * scale), 8 * scale as usize);
        assert_eq!(kept, 25 * scale as usize);
    }
}

#[test]
fn each_tenant_keeps_its_share_of_the_pinned_records_through_a_failover() {
    let (mut stage, second, other) =
        (Stage::new(0, |config| config.max_records = 300), ConnectionId(3), TenantId::of("second"));
    stage.add_disk(0.into(), 1 << 30, 1 << 16);
    stage.master.connected(second, Principal::Tenant(other));
    for tenant in [tenant(), other] {
        stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(1 << 29) });
    }
    (0..10).for_each(|chain| pin_last_block(&mut stage, &Vec::from_iter(chain * 10..chain * 10 + 10)));
    (1000..2000).for_each(|key| _ = (stage.put(key), stage.pass_ms(10)));
    for key in 0..500 {
        let request = Reserve { pin: key < 140, ..stage.wanted(key, SMALL) };
        stage.save(second, &request);
        stage.pass_ms(10);
    }
    // B409: a new primary lifted the oldest pins, whoever's they were.
    stage.restart();
    stage.master.connected(second, Principal::Tenant(other));
    pin_all(&mut stage, second, 500..1000, 1);
    // Three quarters of half the records.
    assert_eq!((0..113).filter(|&key| matches!(stage.find_as(second, key), Found::Hit(_))).count(), 113);
    assert_eq!((stage.hits(0..100), stage.master.catalog().pinned().records), (100, 213));
}

/// B408.
#[test]
fn a_prompt_past_the_bound_is_saved_and_keeps_its_head() {
    let mut stage = Stage::with_nodes(1);
    pin_chain(&mut stage, &Vec::from_iter(0..22), 0, 1, None);
    let status = stage.master.status();
    assert_eq!((stage.hits(0..22), status.tenants[0].pinned, status.totals.pins_refused), (22, 16 * 4096, 6));
    flood(&mut stage, 2000);
    assert_eq!((stage.hits(0..16), stage.hits(16..22)), (16, 0));
}

/// B400.
#[test]
fn a_restart_revives_no_lapsed_pin() {
    for from_snapshot in [false, true] {
        let mut stage = Stage::with_nodes(1);
        pin_all(&mut stage, CLIENT, 0..13, 1);
        stage.pass_ms(30 * 60_000);
        assert_eq!(pins(&stage, 0..13).len(), 13);
        stage.pass_ms(3 * 60_000);
        pin_all(&mut stage, CLIENT, 20..22, 6);
        if from_snapshot {
            restart_from_snapshot(&mut stage)
        } else {
            stage.restart()
        }
        flood(&mut stage, 2000);
        assert_eq!((stage.hits(0..13), stage.hits(20..22)), (0, 2));
    }
}

#[test]
fn a_head_stays_pinned_while_its_tail_is_read_and_a_tail_lapses_while_only_its_head_is() {
    let mut stage = Stage::with_nodes(2);
    [0, 10].into_iter().for_each(|head| pin_chain(&mut stage, &Vec::from_iter(head..head + 10), 0, 1, None));
    for minute in 0..35 {
        stage.pass_ms(60_000);
        assert_eq!((stage.hits(9..10), stage.hits(10..13)), (1, 3));
        if minute == 20 {
            restart_from_snapshot(&mut stage);
        }
    }
    assert_eq!(pins(&stage, 0..20), Vec::from_iter(0..13));
    stage.pass_ms(33 * 60_000);
    assert_eq!(pins(&stage, 0..20), []);
}

#[test]
fn a_lowered_quota_ends_the_oldest_pins_and_a_chains_from_its_tail() {
    let mut stage = Stage::with_nodes(4);
    for head in [0, 10, 20] {
        pin_chain(&mut stage, &Vec::from_iter(head..head + 10), 0, 1, None);
        stage.pass_ms(2000);
    }
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(64 * 4096) });
    stage.pass_ms(200);
    assert_eq!(pins(&stage, 0..30), Vec::from_iter((10..16).chain(20..30)));
    flood(&mut stage, 1000);
    assert_eq!(stage.hits(0..30), 16);
}

#[test]
fn a_pinned_prompt_keeps_its_head_through_a_drain() {
    let mut stage = Stage::with_nodes(4);
    (0..3).for_each(|chain| pin_last_block(&mut stage, &Vec::from_iter(chain * 10..chain * 10 + 10)));
    (0..2u128).for_each(|node| _ = stage.admin(AdminRequest::Drain { namespace: node.into(), on: true }));
    stage.pass_ms(20_000);
    assert_eq!((stage.namespace(0).objects, stage.namespace(1).objects), (0, 0));
    flood(&mut stage, 2000);
    assert_eq!(stage.hits(0..30), 30);
}

#[test]
fn a_lost_head_is_pinned_when_it_is_saved_again() {
    let mut stage = Stage::with_nodes(1);
    pin_chain(&mut stage, &[0, 1, 2], 0, 1, None);
    let Found::Hit(stored) = stage.find(1) else { panic!() };
    stage.try_ask(CLIENT, Request::Remove { key: 1.into(), object: Some(stored.object) });
    assert_eq!(pins(&stage, 0..3), [0, 2]);
    stage.put(1);
    flood(&mut stage, 1000);
    assert_eq!(stage.hits(0..3), 3);
}

#[test]
fn saves_under_way_and_out_of_order_keep_to_the_bound_and_pin_the_head() {
    let mut stage = Stage::with_nodes(1);
    let granted = Vec::from_iter((0..30).map(|key: u128| {
        let mut block = pinned(&mut stage, key);
        block.objects[0].link =
            Some(Link { parent: key.checked_sub(1).map(Into::into), depth: key as _, is_last: false });
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &block) else { panic!() };
        (block, grants)
    }));
    granted.iter().rev().for_each(|(block, grants)| _ = stage.commit(CLIENT, block, grants));
    assert_eq!(pins(&stage, 0..30), Vec::from_iter(0..16));
}

#[test]
fn saves_that_are_given_up_leave_their_room_to_other_pins() {
    let mut stage = Stage::with_nodes(1);
    for key in 0..16 {
        let request = pinned(&mut stage, key);
        stage.reserve(CLIENT, &request);
    }
    stage.pass_ms(2000);
    pin_all(&mut stage, CLIENT, 20..36, 1);
    assert_eq!(pins(&stage, 0..40), Vec::from_iter(20..36));
}

#[test]
fn keys_that_are_chained_in_a_ring_are_pinned_and_lapse() {
    let mut stage = Stage::with_nodes(1);
    (0..3).for_each(|key| _ = stage.put(key));
    pin_chain(&mut stage, &[0, 0, 1, 2, 0, 1, 3], 6, 1, None);
    let mut again = Reserve { leading: [2, 1, 0, 2].map(Into::into).into(), ..pinned(&mut stage, 1) };
    again.objects[0].link = Some(Link { parent: Some(2.into()), depth: 4, is_last: true });
    assert!((0..2).any(|_| stage.reserve(CLIENT, &again) == Reserved::Exists));
    assert_eq!(pins(&stage, 0..4), [0, 1, 2, 3]);
    stage.pass_ms(33 * 60_000);
    assert_eq!(pins(&stage, 0..4), []);
}

#[test]
fn a_promise_to_a_small_put_pins_no_larger_one() {
    let mut stage = Stage::with_nodes(1);
    pin_all(&mut stage, CLIENT, 0..15, 1);
    let small = pinned(&mut stage, 20);
    stage.reserve(CLIENT, &small);
    stage.try_ask(CLIENT, Request::Abort(vec![(20.into(), small.objects[0].identity.object)]));
    pin_all(&mut stage, CLIENT, 20..21, 10);
    stage.pass_ms(200);
    assert_eq!(pins(&stage, 0..30), Vec::from_iter(0..15));
}

#[test]
fn an_object_that_is_short_of_a_copy_counts_in_full_and_ends_no_other_pin() {
    let mut stage = Stage::with_nodes(2);
    let twice = Reserve { copies: 2, ..stage.wanted(0, 4 * SMALL) };
    stage.save(CLIENT, &twice);
    stage.node(0).refuses_copies = true;
    stage.nodes.remove(&1.into());
    stage.add_node(2.into());
    stage.node(2).refuses_copies = true;
    stage.pass_ms(15_000);
    stage.admin(AdminRequest::Forget(1.into()));
    stage.pass_ms(1000);
    assert_eq!(stage.master.catalog().records(), 1);
    pin_all(&mut stage, CLIENT, 1..27, 1);
    stage.pass_ms(2000);
    pin_stored(&mut stage, 0);
    stage.pass_ms(200);
    assert_eq!(pins(&stage, 0..27), Vec::from_iter(1..27));
}

#[test]
fn saving_a_pinned_key_again_renews_its_pin() {
    let mut stage = Stage::with_nodes(1);
    pin_all(&mut stage, CLIENT, 0..2, 1);
    stage.pass_ms(20 * 60_000);
    pin_stored(&mut stage, 0);
    stage.pass_ms(29 * 60_000);
    assert_eq!(pins(&stage, 0..2), [0]);
    flood(&mut stage, 2000);
    assert_eq!((stage.hits(0..1), stage.hits(1..2)), (1, 0));
}

/// B1975.
#[test]
fn a_save_that_only_builds_on_a_pinned_prompt_renews_its_pin() {
    let mut stage = Stage::with_nodes(1);
    [0, 10].into_iter().for_each(|head| pin_chain(&mut stage, &Vec::from_iter(head..head + 5), 0, 1, None));
    stage.pass_ms(20 * 60_000);
    let mut turn = stage.wanted(5, SMALL);
    turn.objects[0].link = Some(Link { parent: Some(4.into()), depth: 5, is_last: true });
    stage.save(CLIENT, &turn);
    stage.pass_ms(29 * 60_000);
    assert_eq!(pins(&stage, 0..20), Vec::from_iter(0..5));
    stage.pass_ms(4 * 60_000);
    assert_eq!(pins(&stage, 0..20), []);
}

/// B522. The put is too large for a pin and gives up, or else it fits and is saved last.
#[test]
fn a_pin_in_the_log_and_a_put_of_its_key_each_keep_their_room() {
    for (old_blocks, new_blocks, is_saved) in [(20, 40, false), (5, 20, true)] {
        let mut stage = Stage::with_nodes(2);
        let old = Reserve { avoid: vec![1.into()], ..stage.wanted(0, old_blocks * SMALL) };
        stage.save(CLIENT, &old);
        stage.node(0).beating = false;
        stage.pass_ms(2000);

        stage.hold_log = true;
        let mut requests = vec![
            Reserve { leading: vec![0.into()], ..pinned(&mut stage, 1) },
            Reserve { pin: true, ..stage.wanted(0, new_blocks * SMALL) },
        ];
        let answers = Vec::from_iter(requests.iter().map(|request| stage.reserve(CLIENT, request)));
        let others = Vec::from_iter((2..20).map(|key| pinned(&mut stage, key)));
        stage.hold_log = !is_saved;
        stage.settle();
        let granted = Vec::from_iter(others.iter().map(|request| stage.reserve(CLIENT, request)));
        stage.hold_log = false;
        requests.truncate(1 + usize::from(is_saved));
        for (request, answer) in others.iter().zip(granted).chain(requests.iter().zip(answers)) {
            let Reserved::Granted(grants) = answer else { panic!("{answer:?}") };
            stage.commit(CLIENT, request, &grants);
            let blocks = stage.master.catalog().pinned().bytes / 4096;
            assert!(blocks <= BLOCKS / 2, "{blocks} blocks are pinned, beside a put of {new_blocks}");
        }
        assert_eq!(pins(&stage, 0..5).len(), 5);
    }
}
