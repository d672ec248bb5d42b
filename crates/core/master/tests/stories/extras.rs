//! Objects that are read get an extra copy, which hides a fault and costs no object that matters.

use std::ops::Range;

use kvkeep_master::Config;
use kvkeep_protocol::{
    admin::*,
    objects::*,
    probe::{self, Guard},
    *,
};

use crate::stage::*;

const SIZE: u64 = 100_000;
/// The objects that a disk holds.
const DISK: u128 = 400;
const OTHER: ConnectionId = ConnectionId(3);

fn nodes(count: u128, configure: fn(&mut Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    (0..count).for_each(|disk| stage.add_disk(disk.into(), DISK as u64 * footprint(SIZE), 1 << 16));
    stage.master.connected(OTHER, Principal::Tenant(TenantId::of("other")));
    stage.pass_ms(200);
    stage
}

fn put(stage: &mut Stage, client: ConnectionId, keys: Range<u128>) {
    for key in keys {
        let put = stage.wanted(key, SIZE);
        stage.save(client, &put);
    }
}

fn count_copies(stage: &mut Stage, client: ConnectionId, key: u128, probe: bool) -> usize {
    let lookup = Lookup { keys: vec![key.into()], prefix: false, probe, asked: 1, wait_ms: 1000, yields: false };
    let Some(Reply::Found(found)) = stage.try_ask(client, Request::Lookup(lookup)) else { panic!() };
    if let Found::Hit(stored) = &found[0] { stored.copies.len() } else { 0 }
}

/// Gives the hits, and leaves time for the copies.
fn read(stage: &mut Stage, keys: Range<u128>) -> usize {
    let hits = keys.filter(|&key| count_copies(stage, CLIENT, key, false) > 0).count();
    stage.pass_ms(100);
    hits
}

/// How many of the keys have so many readable copies. It is no read.
fn with_copies(stage: &mut Stage, client: ConnectionId, keys: Range<u128>, copies: usize) -> usize {
    keys.filter(|&key| count_copies(stage, client, key, true) == copies).count()
}

fn extras(stage: &Stage) -> u128 {
    stage.master.status().extra_copies.into()
}

fn evicted(stage: &Stage) -> u64 {
    stage.master.status().totals.evicted
}

#[test]
fn what_was_read_outlives_any_one_node_and_what_was_only_saved_is_written_once() {
    let mut stage = nodes(4, |_| {});
    put(&mut stage, CLIENT, 0..400);
    read(&mut stage, 0..100);
    assert_eq!((extras(&stage), stage.master.status().totals.copied), (100, 100));
    assert_eq!(stage.master.status().tenants[0].used, 400 * footprint(SIZE));
    stage.restart();
    stage.pass_ms(3000);
    for disk in 0..4u128 {
        stage.set_beating(&[disk.into()], false);
        assert_eq!(read(&mut stage, 0..100), 100);
        stage.set_beating(&[disk.into()], true);
    }
    assert_eq!((extras(&stage), stage.master.status().totals.copied), (100, 0));
}

#[test]
fn none_is_made_when_they_are_off_or_before_the_log_can_name_them() {
    let configures: [fn(&mut Config); 2] = [|it| it.extra_percent = 0, |it| it.release.level = Level::default()];
    for configure in configures {
        let mut stage = nodes(2, configure);
        put(&mut stage, CLIENT, 0..10);
        read(&mut stage, 0..10);
        assert_eq!(stage.master.status().totals.copied, 0);
    }
}

#[test]
fn they_take_a_fifth_at_most_and_follow_the_reads() {
    let mut stage = nodes(4, |_| {});
    put(&mut stage, CLIENT, 0..1000);
    read(&mut stage, 0..500);
    stage.pass_ms(2000);
    assert!((280..=320).contains(&extras(&stage)), "{}", extras(&stage));
    for _ in 0..30 {
        read(&mut stage, 800..1000);
        assert!(extras(&stage) <= 320);
    }
    assert_eq!((with_copies(&mut stage, CLIENT, 800..1000, 2), evicted(&stage)), (200, 0));
    let copied = stage.master.status().totals.copied;
    (0..30).for_each(|_| _ = read(&mut stage, 800..1000));
    assert_eq!(stage.master.status().totals.copied, copied);
}

#[test]
fn they_go_before_any_object_when_the_cache_fills() {
    let mut stage = nodes(4, |_| {});
    put(&mut stage, CLIENT, 0..300);
    read(&mut stage, 0..300);
    for first in (300..1500).step_by(20) {
        put(&mut stage, CLIENT, first..first + 20);
        stage.pass_ms(50);
    }
    assert_eq!(evicted(&stage), 0);
}

#[test]
fn they_go_before_any_object_for_a_put_that_is_far_larger_than_the_rest() {
    for blocks in [70, 90, 125] {
        let mut stage = nodes(3, |_| {});
        for first in (0..800).step_by(10) {
            put(&mut stage, CLIENT, first..first + 10);
            read(&mut stage, first..first + 3);
        }
        assert!(extras(&stage) > 200, "{}", extras(&stage));
        // No disk has room for it beside its extras, and each has without them.
        let large = stage.wanted(9000, blocks * SIZE);
        let grants = (0..100).find_map(|_| match stage.reserve(OTHER, &large) {
            Reserved::Granted(grants) => Some(grants),
            Reserved::Later => {
                stage.pass_ms(20);
                None
            }
            other => panic!("{other:?}"),
        });
        assert_eq!(stage.commit(OTHER, &large, &grants.unwrap()), Some(Committed::Saved));
        assert_eq!(with_copies(&mut stage, CLIENT, 0..800, 0), 0, "beside {blocks} blocks");
    }
}

#[test]
fn a_busy_disk_gives_none_until_it_has_time() {
    let mut stage = nodes(2, |_| {});
    put(&mut stage, CLIENT, 0..20);
    stage.nodes.values_mut().for_each(|node| node.load.send = used(70));
    stage.pass_ms(3000);
    read(&mut stage, 0..20);
    assert_eq!(extras(&stage), 0);
    stage.nodes.values_mut().for_each(|node| node.load.send = used(10));
    stage.pass_ms(3000);
    assert_eq!(extras(&stage), 20);
}

#[test]
fn they_keep_to_a_write_budget() {
    let mut stage = nodes(1, |_| {});
    put(&mut stage, CLIENT, 0..100);
    stage.add_disk(1.into(), 1 << 30, 1 << 16);
    // An object in ten seconds. Two minutes' worth are in hand, and extras leave three quarters of that to puts.
    stage.node(1).mount.disk.write_budget = Some(footprint(SIZE) * 8640);
    stage.restart_node(1.into());
    (0..100).for_each(|_| _ = read(&mut stage, 0..100));
    assert!((3..=5).contains(&extras(&stage)), "{}", extras(&stage));
}

/// Each step saves 20 objects, and reads those of the steps that were so many before it.
fn churn(stage: &mut Stage, steps: Range<u128>, reads_after: &[u128]) -> usize {
    let step = |step: u128| {
        put(stage, CLIENT, 20 * step..20 * step + 20);
        let earlier = reads_after.iter().filter_map(|&back| step.checked_sub(back));
        earlier.map(|step| read(stage, 20 * step..20 * step + 20)).sum::<usize>()
    };
    steps.map(step).sum()
}

#[test]
fn a_full_cache_keeps_them_only_while_its_oldest_objects_are_not_missed() {
    let mut stage = nodes(4, |_| {});
    churn(&mut stage, 0..300, &[1, 2, 3]);
    assert!(extras(&stage) > 4 * DISK * 15 / 100, "{}", extras(&stage));

    // All 76 steps that the cache can hold are now read again.
    let spread = Vec::from_iter((1..100).step_by(7));
    let mut without = nodes(4, |config| config.extra_percent = 0);
    churn(&mut without, 0..300, &[1, 2, 3]);
    let [hits, most] = [&mut stage, &mut without].map(|stage| {
        churn(stage, 300..400, &spread);
        churn(stage, 400..600, &spread)
    });
    assert!(extras(&stage) <= 4 * DISK * 5 / 100 && hits * 100 >= most * 98, "{}: {hits} of {most}", extras(&stage));
}

#[test]
fn past_the_headroom_they_outlast_no_other_tenants_object() {
    let held_beside_a_flood = |broken: &[Guard]| {
        let mut stage = nodes(4, |_| {});
        churn(&mut stage, 0..300, &[1, 2, 3]);
        probe::set_broken(broken);
        for first in (0..3000).step_by(20) {
            read(&mut stage, 5700..6000);
            put(&mut stage, OTHER, first..first + 20);
        }
        extras(&stage)
    };
    let held = held_beside_a_flood(&[]);
    assert!((1..=4 * DISK * 4 / 100).contains(&held), "{held}");
    assert!(held_beside_a_flood(&[Guard::ExtrasSpareOtherTenants]) > 4 * DISK / 10);
}

#[test]
fn one_that_is_in_the_log_when_its_object_is_evicted_goes_too() {
    let left = |broken: &[Guard]| {
        let mut stage = nodes(1, |_| {});
        put(&mut stage, CLIENT, 0..1);
        stage.add_disk(1.into(), DISK as u64 * footprint(SIZE), 1 << 16);
        stage.node(1).slow_copies = Some(Vec::new());
        stage.pass_ms(200);
        read(&mut stage, 0..1);
        probe::set_broken(broken);
        // The quota takes effect just before the copy.
        stage.hold_log = true;
        let quota = AdminRequest::SetQuota { tenant: tenant(), bytes: Some(4096) };
        stage.send(OPERATOR, control::ToMaster::Admin(RequestId(1), quota));
        stage.store_held_after(|stage| stage.end_slow_copies(1));
        stage.pass_ms(100);
        stage.admin_reply(RequestId(1));
        let no_quota = AdminRequest::SetQuota { tenant: tenant(), bytes: None };
        stage.send(OPERATOR, control::ToMaster::Admin(RequestId(2), no_quota));
        stage.hold_log = false;
        stage.settle();
        (stage.master.status().totals.copied, stage.master.catalog().records())
    };
    assert_eq!([left(&[]), left(&[Guard::NewCopiesFollowVictims])], [(1, 0), (1, 1)]);
}

#[test]
fn quotas_that_divide_the_disks_leave_them_only_the_headroom() {
    let mut stage = nodes(4, |_| {});
    for tenant in [tenant(), TenantId::of("other")] {
        stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(2 * DISK as u64 * footprint(SIZE)) });
    }
    put(&mut stage, OTHER, 0..750);
    churn(&mut stage, 0..300, &[1, 2, 3]);
    assert_eq!(with_copies(&mut stage, OTHER, 0..750, 1), 750);
    assert!((1..=4 * DISK * 5 / 100).contains(&extras(&stage)), "{}", extras(&stage));
}

#[test]
fn one_stays_while_its_original_is_silent_or_has_not_opened() {
    for is_silent in [true, false] {
        let mut stage = nodes(1, |_| {});
        crate::witnesses::add_witness(&mut stage);
        put(&mut stage, CLIENT, 0..50);
        stage.add_disk(1.into(), DISK as u64 * footprint(SIZE), 1 << 16);
        stage.pass_ms(200);
        read(&mut stage, 0..50);
        if is_silent {
            stage.set_beating(&[0.into()], false);
        } else {
            stage.node(0).reports = false;
            stage.restart_node(0.into());
        }
        stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(52 * footprint(SIZE)) });
        stage.pass_ms(2000);
        assert_eq!(stage.namespace(1).objects, 50);
        (stage.node(0).reports, stage.node(0).beating) = (true, true);
        stage.restart_node(0.into());
        stage.pass_ms(2000);
        assert_eq!((stage.namespace(1).objects, stage.hits(0..50)), (8, 50));
    }
}

#[test]
fn one_takes_the_place_of_a_forgotten_original_and_earns_its_own() {
    let mut stage = nodes(3, |_| {});
    put(&mut stage, CLIENT, 0..60);
    read(&mut stage, 0..60);
    stage.nodes.remove(&0.into());
    stage.pass_ms(15_000);
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    stage.pass_ms(2000);
    assert_eq!(read(&mut stage, 0..60), 60);
    assert_eq!((with_copies(&mut stage, CLIENT, 0..60, 2), extras(&stage)), (60, 60));
}

#[test]
fn they_give_way_to_a_repair_and_to_a_drain() {
    for drains in [false, true] {
        let mut stage = nodes(8, |_| {});
        put(&mut stage, CLIENT, 0..2200);
        for key in 5000..5200 {
            let twice = Reserve { copies: 2, ..stage.wanted(key, SIZE) };
            stage.save(CLIENT, &twice);
        }
        read(&mut stage, 0..600);
        stage.pass_ms(2000);
        assert!(stage.master.status().used > 8 * DISK as u64 * footprint(SIZE) * 97 / 100);
        if drains {
            stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        } else {
            stage.set_beating(&[0.into()], false);
        }
        stage.pass_ms(20_000);
        assert_eq!((with_copies(&mut stage, CLIENT, 5000..5200, 2), evicted(&stage)), (200, 0));
        assert!(!drains || stage.namespace(0).objects == 0);
    }
}

#[test]
fn a_conversations_new_blocks_get_one_before_they_are_read() {
    let mut stage = nodes(2, |_| {});
    let copies_of_each_turn = (0..5).map(|turn| {
        read(&mut stage, 0..4 * turn);
        let blocks = stage.prompt(4 * turn..4 * turn + 4, 1, SIZE);
        stage.offer(&blocks);
        stage.pass_ms(100);
        with_copies(&mut stage, CLIENT, 4 * turn..4 * turn + 4, 2)
    });
    assert_eq!(Vec::from_iter(copies_of_each_turn), [0, 0, 4, 4, 4]);
}

/// How many objects an idle tenant at 97% of its quota loses to two others, which save large objects and read them.
fn lost_by_an_idle_tenant(seed: u128, has_extras: bool) -> usize {
    let mut stage = nodes(4, if has_extras { |_| {} } else { |it| it.extra_percent = 0 });
    let third = ConnectionId(4);
    stage.master.connected(third, Principal::Tenant(TenantId::of("third")));
    for (tenant, objects) in [(TenantId::of("other"), 600), (tenant(), 890), (TenantId::of("third"), 100)] {
        stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(objects * footprint(SIZE)) });
    }
    let size = |key: u128| [4, 10, 10, 30][((key * key + seed * key) / 3 % 4) as usize] * SIZE;
    let save = |stage: &mut Stage, client, key, size| {
        let put = stage.wanted(key, size);
        let grants = (0..100).find_map(|_| match stage.reserve(client, &put) {
            Reserved::Granted(grants) => Some(grants),
            _ => {
                stage.pass_ms(20);
                None
            }
        });
        assert_eq!(stage.commit(client, &put, &grants.unwrap()), Some(Committed::Saved));
        count_copies(stage, client, key, false);
        stage.pass_ms(20);
    };
    (0..58).for_each(|key| save(&mut stage, OTHER, key, 10 * SIZE));
    stage.pass_ms(70_000);
    for key in 100..400 {
        save(&mut stage, CLIENT, key, size(key));
        read(&mut stage, key - 10..key);
        save(&mut stage, third, key, size(key + 1));
    }
    with_copies(&mut stage, OTHER, 0..58, 0)
}

#[test]
fn they_shrink_no_share_of_an_idle_tenant() {
    assert_eq!([0, 1, 2].map(|seed| lost_by_an_idle_tenant(seed, true)), [0; 3]);
}

#[test]
fn without_them_an_idle_tenant_loses_nothing() {
    assert_eq!([0, 1, 2, 3, 4, 5].map(|seed| lost_by_an_idle_tenant(seed, false)), [0; 6]);
}

/// B2500.
#[test]
fn they_cost_an_idle_tenant_nothing_on_any_one_disk() {
    assert_eq!([3, 4, 5].map(|seed| lost_by_an_idle_tenant(seed, true)), [0; 3]);
}

#[test]
fn they_outlast_the_first_evictions_unless_those_are_missed() {
    let mut stage = nodes(4, |_| {});
    churn(&mut stage, 0..80, &[1, 2, 3]);
    assert!(evicted(&stage) > 0 && extras(&stage) > 4 * DISK * 15 / 100, "{}", extras(&stage));
}

#[test]
fn a_prompt_loses_them_from_its_tail() {
    const BLOCKS: u128 = 20;
    let mut stage = nodes(4, |_| {});
    let keys = |prompt: u128| 1_000_000 * prompt..1_000_000 * prompt + BLOCKS;
    for prompt in 0..50 {
        let blocks = stage.prompt(keys(prompt), 1, SIZE);
        stage.offer(&blocks);
    }
    (0..50).for_each(|prompt| (0..3).for_each(|_| _ = read(&mut stage, keys(prompt))));
    let copies =
        (0..50).map(|prompt| Vec::from_iter(keys(prompt).map(|key| count_copies(&mut stage, CLIENT, key, true))));
    let with_a_gap = Vec::from_iter(copies.filter(|it| !it.iter().rev().is_sorted()));
    let (held, made) = (extras(&stage), u128::from(stage.master.status().totals.copied));
    assert!(held > 200 && made > held + 50, "{held} are left of {made}");
    assert!(with_a_gap.len() <= 2, "{with_a_gap:?}");
}

#[test]
fn a_stopping_disk_gives_its_latest_saves_and_not_those_that_were_never_read() {
    let mut stage = nodes(4, |_| {});
    // Of every 20 saves, four are read soon after, and the rest never.
    for first in (0..1000).step_by(20) {
        put(&mut stage, CLIENT, first..first + 20);
        read(&mut stage, first.saturating_sub(20)..first.saturating_sub(16));
    }
    let (link, before) = (stage.node(0).link, stage.master.status().totals.copied);
    stage.send(link, control::ToMaster::Node(0.into(), mount::NodeMessage::Stopping));
    stage.pass_ms(500);
    let copied = stage.master.status().totals.copied - before;
    assert!(copied < 100, "{copied} of about 200");
    stage.set_beating(&[0.into()], false);
    assert_eq!(stage.hits(960..1000), 40);
}

#[test]
fn an_object_that_is_left_with_a_slow_copy_gets_another_before_the_silent_disks_lease_ends() {
    let mut stage = nodes(3, |_| {});
    put(&mut stage, CLIENT, 0..60);
    read(&mut stage, 0..60);
    stage.set_beating(&[0.into()], false);
    read(&mut stage, 0..60);
    assert_eq!(extras(&stage), 60, "a silent disk alone makes none");
    (1..3).for_each(|disk| stage.node(disk).load.send = mount::Gauge { rate: 100_000_000, moved: 0, queued: 0 });
    stage.pass_ms(1200);
    stage.node(1).load.send = mount::Gauge { rate: 10_000_000, moved: 0, queued: 1_000_000 };
    stage.pass_ms(400);
    read(&mut stage, 0..60);
    stage.set_beating(&[1.into()], false);
    assert_eq!(stage.hits(0..60), 60);
}
