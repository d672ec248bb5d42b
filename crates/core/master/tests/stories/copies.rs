//! Spares, repairs and drains cost no saved object without need.

mod departed;
mod hosts;
mod rebalancing;
mod sources;
mod surplus;
mod turns;
mod under_load;

use std::ops::Range;

use kvkeep_master::Config;
use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, *};

use crate::stage::*;

const LENT: u128 = 9;

fn put_twice(stage: &mut Stage, keys: Range<u128>) {
    for key in keys {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
}

fn set_quota(stage: &mut Stage, blocks: u64) {
    assert_eq!(stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(blocks * 4096) }), AdminReply::Done);
}

fn drain(stage: &mut Stage, disk: u128) {
    assert_eq!(stage.admin(AdminRequest::Drain { namespace: disk.into(), on: true }), AdminReply::Done);
}

fn lend(stage: &mut Stage) {
    stage.lent.push(LENT.into());
    stage.add_node(LENT.into());
}

fn flood_lent_disk(stage: &mut Stage) {
    for key in 5000..5300 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
}

fn stop(stage: &mut Stage, disk: u128) {
    stage.node(disk).beating = false;
    let link = stage.node(disk).link;
    stage.master.closed(link);
    stage.settle();
}

fn start(stage: &mut Stage, disk: u128) {
    stage.node(disk).beating = true;
    stage.restart_node(disk.into());
}

/// Disk 0 is saturated by reads of these keys, for ten seconds.
fn read_hard(stage: &mut Stage, keys: Range<u128>) {
    stage.node(0).most_read = keys.map(|key| (key, 100)).collect();
    stage.node(0).load.send = used(200);
    stage.pass_ms(10_000);
    stage.node(0).most_read.clear();
    stage.node(0).load = Load::default();
}

fn evicted(stage: &Stage) -> u64 {
    stage.master.status().totals.evicted
}

fn problems(stage: &Stage) -> Vec<String> {
    stage.master.status().problems.into_iter().map(|problem| problem.kind).collect()
}

/// How many of the keys can be read, from this many copies.
fn with_copies(stage: &mut Stage, keys: Range<u128>, copies: usize) -> usize {
    keys.filter(|&key| matches!(stage.find(key), Found::Hit(stored) if stored.copies.len() == copies)).count()
}

#[track_caller]
fn assert_none_is_short(stage: &mut Stage, all_keys: Range<u128>) {
    assert_eq!((with_copies(stage, all_keys, 1), problems(stage)), (0, Vec::new()));
}

/// Stages on which 128 copies of one block are the most that a quota allows, or the record limit.
fn at_each_limit(disks: u128) -> [Stage; 2] {
    let configures: [fn(&mut Config); 2] = [|_| {}, |config| config.max_records = 128];
    let mut stages = configures.map(|configure| Stage::new(0, configure));
    set_quota(&mut stages[0], 132);
    for stage in &mut stages {
        (0..disks).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    }
    stages
}

#[test]
fn spares_stop_short_of_a_limit_and_are_the_first_to_go_there() {
    // The quota is of 132 blocks, and spares may pass it by an eighth.
    for (mut stage, most) in at_each_limit(1).into_iter().zip([148, 128]) {
        (0..110).for_each(|key| _ = stage.put(key));
        stage.add_disk(1.into(), 1 << 24, 1 << 16);
        read_hard(&mut stage, 0..60);
        assert!((most - 111..=most - 110).contains(&stage.namespace(1).objects), "{}", stage.namespace(1).objects);
        assert_eq!(stage.master.status().totals.copied, stage.namespace(1).objects, "spares were made and dropped");
        assert_eq!((stage.hits(0..110), evicted(&stage)), (110, 0));
        (110..127).for_each(|key| _ = stage.put(key));
        assert_eq!((stage.hits(0..127), evicted(&stage)), (127, 0));
        assert!(stage.master.catalog().records() <= most);
    }
}

/// A tenant has filled its quota of 320 blocks on disk 0, and disk 1 is empty.
fn at_a_quota() -> Stage {
    let mut stage = Stage::new(0, |_| {});
    stage.add_disk(0.into(), 1 << 24, 1 << 16);
    (0..320).for_each(|key| _ = stage.put(key));
    set_quota(&mut stage, 320);
    stage.add_disk(1.into(), 1 << 24, 1 << 16);
    stage
}

#[test]
fn a_tenant_at_its_quota_gets_an_eighth_more_in_spares_and_loses_nothing() {
    let mut stage = at_a_quota();
    read_hard(&mut stage, 0..100);
    assert_eq!((with_copies(&mut stage, 0..100, 2), stage.master.status().totals.copied), (40, 40));
    assert_eq!((stage.hits(0..320), evicted(&stage)), (320, 0));
}

#[test]
fn a_quota_keeps_spares_through_a_flood_of_puts_and_holds_as_many_objects() {
    let [mut read, mut idle] = [at_a_quota(), at_a_quota()];
    read_hard(&mut read, 0..40);
    for first in (1000..2000).step_by(20) {
        for stage in [&mut read, &mut idle] {
            assert_eq!(stage.hits(0..40), 40);
            (first..first + 20).for_each(|key| _ = stage.put(key));
            assert!(stage.master.status().tenants[0].used <= 320 * 4096);
        }
        assert_eq!(read.master.status().objects, idle.master.status().objects);
    }
    assert_eq!(with_copies(&mut read, 0..40, 2), 40);
}

#[test]
fn no_put_evicts_for_the_spares_that_are_being_made() {
    let [mut read, mut idle] = [at_a_quota(), at_a_quota()];
    read.node(1).slow_copies = Some(Vec::new());
    read.node(0).most_read = (0..40).map(|key| (key, 100)).collect();
    read.node(0).load.send = used(200);
    for stage in [&mut read, &mut idle] {
        stage.pass_ms(1200);
        (1000..1005).for_each(|key| _ = stage.put(key));
    }
    assert!(read.node(1).slow_copies.as_ref().is_some_and(|orders| orders.len() > 10));
    assert_eq!(evicted(&read), evicted(&idle));
}

#[test]
fn a_lowered_quota_is_kept_though_its_tenant_has_spares() {
    let mut stage = at_a_quota();
    read_hard(&mut stage, 0..40);
    for blocks in [300, 160, 16] {
        set_quota(&mut stage, blocks);
        stage.pass_ms(3000);
        let held = stage.hits(0..320) as u64;
        assert!((blocks - blocks / 32..=blocks).contains(&held), "{held} objects in a quota of {blocks}");
        assert!(stage.master.catalog().records() <= blocks + blocks / 8);
    }
}

#[test]
fn a_full_disk_gives_up_its_spares_before_any_object() {
    let mut stage = Stage::with_nodes(0);
    // Extras may take a fifth of both disks.
    stage.add_disk(0.into(), 4 * BLOCKS * 4096, 1000);
    (0..60).for_each(|key| _ = stage.put(key));
    stage.add_node(1.into());
    read_hard(&mut stage, 0..60);
    assert_eq!(stage.namespace(1).objects, 60);
    (60..300).for_each(|key| _ = stage.put(key));
    assert_eq!((stage.hits(0..300), evicted(&stage)), (300, 0));
}

#[test]
fn a_reboot_evicts_nothing_at_a_limit_even_across_a_restart_of_the_master() {
    for mut stage in at_each_limit(3) {
        put_twice(&mut stage, 0..62);
        let away = stage.nodes.remove(&0.into()).unwrap();
        stage.pass_ms(15_000);
        assert_eq!(with_copies(&mut stage, 0..62, 2), 62);
        assert_eq!(stage.master.status().tenants[0].used, 124 * 4096);
        stage.master.snapshot_now();
        stage.pass_ms(100);
        stage.restart();
        stage.pass_ms(1000);
        stage.nodes.insert(0.into(), away);
        start(&mut stage, 0);
        assert_eq!(stage.master.catalog().records(), 124, "the surplus goes at once");
        stage.pass_ms(2000);
        assert_eq!((with_copies(&mut stage, 0..62, 2), evicted(&stage)), (62, 0));
    }
}

/// Four disks that are 90% full of keys 0 to 114, and disk 0 has been away for 20 s.
fn full_with_one_away() -> Stage {
    let mut stage = Stage::with_nodes(4);
    put_twice(&mut stage, 0..115);
    stop(&mut stage, 0);
    stage.pass_ms(20_000);
    assert_eq!((stage.hits(0..115), evicted(&stage)), (115, 0));
    assert!(with_copies(&mut stage, 0..115, 1) > 30 && problems(&stage).contains(&"copies_stuck".into()));
    stage
}

#[test]
fn a_reboot_evicts_nothing_from_full_disks() {
    let mut stage = full_with_one_away();
    start(&mut stage, 0);
    stage.pass_ms(20_000);
    assert_eq!((with_copies(&mut stage, 0..115, 2), evicted(&stage), problems(&stage).len()), (115, 0, 0));
}

#[test]
fn repair_finishes_on_full_idle_disks_once_the_missing_one_is_forgotten() {
    let mut stage = full_with_one_away();
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    stage.pass_ms(20_000);
    let hits = stage.hits(0..115);
    assert!(hits >= 88 && with_copies(&mut stage, 0..115, 2) == hits, "{hits}");
}

#[test]
fn repair_finishes_on_full_busy_disks_at_a_byte_for_each_that_is_put() {
    let mut stage = Stage::with_nodes(4);
    (1000..1400).for_each(|key| _ = stage.put(key));
    put_twice(&mut stage, 0..40);
    let evicted_before = evicted(&stage);
    stop(&mut stage, 0);
    stage.pass_ms(20_000);
    assert_eq!((stage.master.status().totals.copied, evicted(&stage)), (0, evicted_before));
    for puts in 1..=30 {
        // They are in use, so others make way.
        assert_eq!(stage.hits(0..40), 40);
        stage.put(2000 + u128::from(puts));
        stage.pass_ms(200);
        assert!(stage.master.status().totals.copied <= puts);
    }
    assert_eq!(with_copies(&mut stage, 0..40, 2), 40);
}

#[test]
fn a_repair_never_goes_to_a_lent_disk() {
    let mut stage = Stage::with_nodes(2);
    put_twice(&mut stage, 0..20);
    lend(&mut stage);
    read_hard(&mut stage, 0..20);
    stop(&mut stage, 1);
    stage.pass_ms(15_000);
    assert_eq!(stage.namespace(LENT).objects, 0);
    flood_lent_disk(&mut stage);
    start(&mut stage, 1);
    assert_eq!(with_copies(&mut stage, 0..20, 2), 20);
}

#[test]
fn a_lent_disk_that_evicts_a_needed_copy_takes_the_nodes_too() {
    let mut stage = Stage::with_nodes(1);
    lend(&mut stage);
    for key in 0..20 {
        let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    assert_eq!(with_copies(&mut stage, 0..20, 2), 20);
    flood_lent_disk(&mut stage);
    assert_eq!((stage.hits(0..20), stage.namespace(0).objects), (0, 0));
}

#[test]
fn a_drain_moves_to_a_node_whatever_spares_a_lent_disk_has() {
    let mut stage = Stage::with_nodes(1);
    (0..20).for_each(|key| _ = stage.put(key));
    lend(&mut stage);
    read_hard(&mut stage, 0..10);
    drain(&mut stage, 0);
    stage.pass_ms(12_000);
    assert_eq!([0, LENT].map(|disk| stage.namespace(disk).objects), [20, 10]);
    stage.add_node(1.into());
    stage.pass_ms(2000);
    assert_eq!([0, 1].map(|disk| stage.namespace(disk).objects), [0, 20]);
}

#[test]
fn a_drain_with_too_few_hosts_is_reported_for_its_disk_until_one_joins() {
    let mut stage = Stage::with_nodes(2);
    put_twice(&mut stage, 0..20);
    drain(&mut stage, 0);
    let subject = NamespaceId::from(0).to_string();
    let is_reported = |stage: &Stage| {
        stage.master.status().problems.iter().any(|it| it.kind == "copies_stuck" && it.subject == subject)
    };
    for _ in 0..30 {
        stage.pass_ms(1000);
        assert!(is_reported(&stage));
    }
    stage.add_node(2.into());
    assert!(!is_reported(&stage));
    stage.pass_ms(2000);
    assert_eq!((stage.namespace(0).objects, with_copies(&mut stage, 0..20, 2)), (0, 20));
}

#[test]
fn a_nodes_unread_copy_stays_though_a_lent_disk_has_a_spare() {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    lend(&mut stage);
    read_hard(&mut stage, 0..1);
    let link = stage.node(0).link;
    stage.send(link, ToMaster::Node(0.into(), NodeMessage::Unread(vec![(tenant(), 0.into())])));
    assert_eq!([0, LENT].map(|disk| stage.namespace(disk).objects), [1, 1]);
}

/// Three disks that are 92% full of keys 0 to 176, and the empty disk 3.
fn nearly_full_beside_an_empty_disk() -> Stage {
    let mut stage = Stage::with_nodes(3);
    (0..177).for_each(|key| _ = stage.put(key));
    stage.add_disk(3.into(), 2 * BLOCKS * 4096, 1000);
    stage
}

#[test]
fn a_drain_waits_for_the_node_that_has_the_room() {
    for away_ms in [2000, 30_000] {
        let mut stage = nearly_full_beside_an_empty_disk();
        stop(&mut stage, 3);
        drain(&mut stage, 0);
        stage.pass_ms(away_ms);
        start(&mut stage, 3);
        stage.pass_ms(2000);
        assert_eq!((stage.namespace(0).objects, stage.hits(0..177), evicted(&stage)), (0, 177, 0));
    }
}

#[test]
fn puts_wait_while_the_node_that_has_the_room_restarts() {
    let mut stage = nearly_full_beside_an_empty_disk();
    stop(&mut stage, 3);
    (177..192).for_each(|key| _ = stage.put(key));
    let waiting = stage.wanted(192, SMALL);
    assert_eq!(stage.reserve(CLIENT, &waiting), Reserved::Later);
    start(&mut stage, 3);
    stage.save(CLIENT, &waiting);
    assert_eq!(stage.hits(0..193), 193);
}

#[test]
fn puts_do_not_wait_for_a_disk_whose_node_is_back_with_another_in_its_place() {
    let mut stage = Stage::with_nodes(2);
    stop(&mut stage, 1);
    stage.node(0).mount.disk.host = stage.node(1).mount.disk.host.clone();
    stage.restart_node(0.into());
    (0..200).for_each(|key| _ = stage.put(key));
    assert!(stage.hits(0..200) >= 60);
}

#[test]
fn puts_wait_while_the_drive_that_has_the_room_stalls() {
    for health in [Health::Behind, Health::Stalled] {
        let mut stage = nearly_full_beside_an_empty_disk();
        let link = stage.node(3).link;
        let beat = |health| ToMaster::Node(3.into(), NodeMessage::Heartbeat(health, Load::default()));
        stage.send(link, beat(health));
        (177..192).for_each(|key| _ = stage.put(key));
        let waiting = stage.wanted(192, SMALL);
        assert_eq!((stage.reserve(CLIENT, &waiting), evicted(&stage)), (Reserved::Later, 0));
        stage.send(link, beat(Health::Good));
        stage.save(CLIENT, &waiting);
        assert_eq!(stage.hits(0..193), 193);
    }
}

#[test]
fn a_drain_passes_over_a_disk_that_clients_cannot_reach() {
    let mut stage = Stage::with_nodes(1);
    (0..20).for_each(|key| _ = stage.put(key));
    (1..3).for_each(|disk: u128| stage.add_node(disk.into()));
    let address = stage.node(1).mount.disk.address.clone();
    stage.try_ask(CLIENT, Request::Unreachable(vec![(1.into(), address)]));
    drain(&mut stage, 0);
    stage.pass_ms(2000);
    assert_eq!([0, 1, 2].map(|disk| stage.namespace(disk).objects), [0, 0, 20]);
}

/// Disk 0 holds keys 0 to 39, and the empty disk 1 may be written one block in ten seconds.
fn beside_a_budget() -> Stage {
    let mut stage = Stage::with_nodes(1);
    (0..40).for_each(|key| _ = stage.put(key));
    stage.add_node(1.into());
    stage.node(1).mount.disk.write_budget = Some(4096 * 8640);
    stage.restart_node(1.into());
    stage
}

#[test]
fn spares_and_drains_keep_to_a_write_budget() {
    // Two minutes' worth are in hand, and one object may overshoot.
    let most_after = |seconds: u64| (120 + seconds) / 10 + 1;
    let mut stage = beside_a_budget();
    read_hard(&mut stage, 0..40);
    assert!((1..=most_after(10)).contains(&stage.namespace(1).objects), "{}", stage.namespace(1).objects);

    let mut stage = beside_a_budget();
    drain(&mut stage, 0);
    stage.pass_ms(60_000);
    assert!((12..=most_after(60)).contains(&stage.namespace(1).objects), "{}", stage.namespace(1).objects);
    stage.pass_ms(240_000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..40)), (0, 40));
}

/// Drains disk 0's one object to disk 1, whose node takes the order and does not answer. Passes this many heartbeats.
fn drain_slowly(beats: usize, write: Gauge) -> (Stage, ConnectionId, Vec<NodeMessage>) {
    let mut stage = Stage::with_nodes(1);
    stage.put(0);
    stage.add_node(1.into());
    let link = stage.nodes.remove(&1.into()).unwrap().link;
    drain(&mut stage, 0);
    for _ in 0..beats {
        let load = Load { write, ..Load::default() };
        stage.send(link, ToMaster::Node(1.into(), NodeMessage::Heartbeat(Health::Good, load)));
        stage.pass_ms(200);
    }
    let answer = |(_, order): (_, NodeOrder)| {
        let NodeOrder::Copy { tenant, blocks, grant, .. } = order else { return None };
        let identity = blocks.identity(0);
        let copy = CopyId { generation: grant.generation, object: identity.object };
        Some(NodeMessage::Copied { tenant, key: identity.key, copy, durable: true })
    };
    let answers = stage.unobeyed.drain(..).filter_map(answer).collect();
    (stage, link, answers)
}

#[test]
fn a_copy_may_take_any_time_while_its_disk_is_written() {
    let (mut stage, link, answers) = drain_slowly(500, used(1));
    assert_eq!((answers.len(), problems(&stage).len()), (1, 0));
    stage.send(link, ToMaster::Node(1.into(), answers[0].clone()));
    assert_eq!((stage.namespace(0).objects, stage.hits(0..1)), (0, 1));
}

#[test]
fn a_copy_that_stands_still_is_ordered_again_and_reported() {
    let (stage, _, answers) = drain_slowly(175, Gauge::default());
    assert_eq!((answers.len(), problems(&stage)), (2, vec!["copies_stuck".into()]));
}

#[test]
fn the_copies_of_a_disk_that_cannot_open_are_made_again_and_its_drain_is_reported() {
    let mut stage = Stage::with_nodes(1);
    stage.put(100);
    stage.add_node(1.into());
    put_twice(&mut stage, 0..20);
    stage.add_node(2.into());
    // Its node answers no fence.
    stage.node(0).mount.instance = 777.into();
    let node = stage.nodes.remove(&0.into()).unwrap();
    stage.send(node.link, ToMaster::Node(0.into(), NodeMessage::Mount(node.mount)));
    let pass = |stage: &mut Stage| {
        for _ in 0..25 {
            stage.send(node.link, ToMaster::Node(0.into(), NodeMessage::Heartbeat(Health::ReadOnly, Load::default())));
            stage.pass_ms(200);
        }
    };
    pass(&mut stage);
    assert_eq!((stage.namespace(0).state, with_copies(&mut stage, 0..20, 2)), (NamespaceState::Quarantined, 20));
    drain(&mut stage, 0);
    pass(&mut stage);
    assert!(stage.namespace(0).objects == 1 && problems(&stage).contains(&"copies_stuck".into()));
}

/// Four full disks, on which keys 0 to 19 are in use, and disk 0 has just stopped. Every key has two copies.
fn busy_with_one_stopped() -> Stage {
    let mut stage = Stage::with_nodes(4);
    put_twice(&mut stage, 1000..1300);
    put_twice(&mut stage, 0..20);
    stop(&mut stage, 0);
    for key in 2000..2100 {
        assert_eq!(stage.hits(0..20), 20);
        put_twice(&mut stage, key..key + 1);
    }
    stage
}

#[test]
fn puts_do_not_wait_for_room_that_their_evictions_free_on_a_stopped_node() {
    let mut stage = busy_with_one_stopped();
    assert!(stage.namespace(0).objects < BLOCKS / 2 && stage.hits(2000..2100) > 40);
}

#[test]
fn a_repair_that_puts_have_paid_for_waits_for_no_disk_that_is_away() {
    let mut stage = Stage::with_nodes(4);
    put_twice(&mut stage, 1000..1300);
    put_twice(&mut stage, 0..20);
    stage.add_node(4.into());
    [0, 4].into_iter().for_each(|disk| stop(&mut stage, disk));
    stage.pass_ms(20_000);
    assert!(with_copies(&mut stage, 0..20, 2) < 20);
    for key in 2000..2100 {
        assert_eq!(stage.hits(0..20), 20);
        put_twice(&mut stage, key..key + 1);
        stage.pass_ms(200);
    }
    assert_eq!(with_copies(&mut stage, 0..20, 2), 20);
}

#[test]
fn a_drain_does_not_wait_for_room_that_evictions_free_on_a_stopped_node() {
    let mut stage = busy_with_one_stopped();
    stage.pass_ms(20_000);
    drain(&mut stage, 1);
    stage.pass_ms(20_000);
    assert_eq!(stage.namespace(1).objects, 0);
}

/// B1677.
#[test]
fn a_drain_evicts_an_unpinned_object_once_no_disk_is_left_that_could_hold_it() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1 << 24, 1000);
    for (key, pin) in [(0, false), (1, true)] {
        let large = Reserve { pin, ..stage.wanted(key, 1 << 20) };
        stage.save(CLIENT, &large);
    }
    stage.add_disk(1.into(), 1 << 24, 1000);
    (2..20u128).for_each(|disk| stage.add_node(disk.into()));
    stop(&mut stage, 1);
    drain(&mut stage, 0);
    stage.pass_ms(20_000);
    assert_eq!(stage.hits(0..2), 2);
    stage.admin(AdminRequest::Forget(1.into()));
    stage.pass_ms(20_000);
    assert_eq!((stage.hits(0..1), stage.hits(1..2)), (0, 1));
}

/// Keys 0 to 29 are pinned with two copies, in nearly all that pins may hold of a quota. Disk 0 is away, and they are repaired.
fn pinned_with_one_away(configure: fn(&mut Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    (0..3u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    set_quota(&mut stage, 300);
    for key in 0..30 {
        let pinned = Reserve { copies: 2, pin: true, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &pinned);
    }
    stop(&mut stage, 0);
    stage.pass_ms(20_000);
    assert_eq!(with_copies(&mut stage, 0..30, 2), 30);
    stage
}

#[test]
fn puts_at_a_quota_leave_the_repairs_of_pinned_objects() {
    let mut stage = pinned_with_one_away(|_| {});
    (1000..3000).for_each(|key| _ = stage.put(key));
    assert_eq!(with_copies(&mut stage, 0..30, 2), 30);
    start(&mut stage, 0);
    (3000..5000).for_each(|key| _ = stage.put(key));
    assert_eq!(with_copies(&mut stage, 0..30, 2), 30);
}

#[test]
fn pinned_objects_outlast_victims_that_were_chosen_as_a_node_returned() {
    for is_trim_in_log in [false, true] {
        let mut stage = pinned_with_one_away(|config| config.least_policy_turn = 0);
        // Only the copies that hold no pin are older than these.
        (1000..1230).for_each(|key| _ = stage.put(key));
        stage.slow_policy = Some(Vec::new());
        set_quota(&mut stage, 270);
        stage.pass_ms(200);
        stage.node(0).reports = !is_trim_in_log;
        start(&mut stage, 0);
        if is_trim_in_log {
            stage.node(0).reports = true;
            let node = stage.node(0);
            let (link, mount) = (node.link, node.mount.replaces.unwrap());
            let copies = Generations(node.copies.iter().map(|copy| copy.generation).collect());
            let report = NodeMessage::Report { mount, from: 0, copies, next: None };
            stage.master.receive(Time(stage.now), link, ToMaster::Node(0.into(), report));
            while stage.namespace(0).state != NamespaceState::Open {
                assert!(stage.turn());
            }
            stage.hold_log = true;
            stage.settle();
        }
        stage.end_policy_turn();
        stage.hold_log = false;
        for _ in 0..20 {
            stage.pass_ms(100);
            stage.end_policy_turn();
        }
        assert_eq!(with_copies(&mut stage, 0..30, 2), 30, "{is_trim_in_log}");
        assert!(stage.master.status().tenants[0].used <= 270 * 4096);
    }
}

#[test]
fn the_stand_ins_for_a_disk_that_cannot_open_hold_its_pins() {
    for fails_over in [false, true] {
        let mut stage = Stage::new(0, |_| {});
        (0..2u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
        set_quota(&mut stage, 300);
        for key in 0..30 {
            let pinned = Reserve { copies: 2, pin: true, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &pinned);
        }
        // Its node answers no fence.
        let node = stage.nodes.remove(&0.into()).unwrap();
        let restart_and_pass = |stage: &mut Stage| {
            stage.restart();
            stage.master.connected(node.link, Principal::Node);
            stage.send(node.link, ToMaster::Node(0.into(), NodeMessage::Mount(node.mount.clone())));
            for _ in 0..25 {
                let beat = NodeMessage::Heartbeat(Health::ReadOnly, Load::default());
                stage.send(node.link, ToMaster::Node(0.into(), beat));
                stage.pass_ms(200);
            }
        };
        (2..4u128).for_each(|disk| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
        stage.pass_ms(1000);
        restart_and_pass(&mut stage);
        if fails_over {
            restart_and_pass(&mut stage);
        }
        assert_eq!((stage.namespace(0).state, with_copies(&mut stage, 0..30, 2)), (NamespaceState::Quarantined, 30));
        for key in 1000..3000 {
            // A try that evicts a hidden copy frees nothing that the quota counts.
            let put = stage.wanted(key, SMALL);
            let answer = (0..40).map(|_| stage.reserve(CLIENT, &put)).find(|answer| *answer != Reserved::Later);
            let Some(Reserved::Granted(grants)) = answer else { panic!("{answer:?}") };
            stage.commit(CLIENT, &put, &grants);
        }
        assert_eq!(with_copies(&mut stage, 0..30, 2), 30, "{fails_over}");
    }
}

#[test]
fn a_pin_stays_with_the_nodes_copy_when_a_lent_disk_gets_a_spare() {
    let mut stage = Stage::with_nodes(1);
    (100..110).for_each(|key| _ = stage.put(key));
    let pinned = Reserve { pin: true, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &pinned);
    lend(&mut stage);
    read_hard(&mut stage, 0..1);
    assert_eq!(stage.namespace(LENT).objects, 1);
    (1000..1500).for_each(|key| _ = stage.put(key));
    stop(&mut stage, LENT);
    stage.pass_ms(15_000);
    assert_eq!(stage.hits(0..1), 1);
}

/// Keys 0 to 19 have a copy on each of disks 0 and 1, and a third on the lent disk, as the spares of earlier releases do.
/// Disk 1 is dormant.
fn with_lent_third_copies() -> Stage {
    let mut stage = Stage::with_nodes(1);
    lend(&mut stage);
    for key in 0..20 {
        let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
    stage.add_node(1.into());
    stop(&mut stage, LENT);
    stage.pass_ms(15_000);
    stop(&mut stage, 1);
    stage.pass_ms(15_000);
    start(&mut stage, LENT);
    assert_eq!([0, 1, LENT].map(|disk| stage.namespace(disk).objects), [20; 3]);
    stage
}

#[test]
fn a_lent_spare_does_not_stand_in_for_a_nodes_hidden_copy() {
    let mut stage = with_lent_third_copies();
    stage.add_node(2.into());
    stage.pass_ms(2000);
    assert_eq!(stage.namespace(2).objects, 20);
}

#[test]
fn a_lent_spare_does_not_stand_in_for_a_nodes_forgotten_copy() {
    let mut stage = with_lent_third_copies();
    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    stage.pass_ms(2000);
    stage.add_node(2.into());
    stage.pass_ms(2000);
    assert_eq!(stage.namespace(2).objects, 20, "the lent spare counts");
}

#[test]
fn repair_finishes_on_full_idle_disks_across_a_restart_of_the_master() {
    let savings: [fn(&mut Stage); 2] = [|_| {}, |stage| stage.master.snapshot_now()];
    for save in savings {
        let mut stage = full_with_one_away();
        // Nothing is repaired by this primary.
        let mut others = std::mem::take(&mut stage.nodes);
        assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
        stage.pass_ms(200);
        save(&mut stage);
        stage.pass_ms(100);
        others.remove(&0.into());
        stage.nodes = others;
        stage.restart();
        stage.pass_ms(20_000);
        let hits = stage.hits(0..115);
        assert!(hits >= 88 && with_copies(&mut stage, 0..115, 2) == hits, "{hits}");
    }
}

#[test]
fn what_a_lent_disk_has_evicted_is_worth_no_eviction_to_a_new_primary() {
    let mut stage = Stage::with_nodes(2);
    (1000..1200).for_each(|key| _ = stage.put(key));
    lend(&mut stage);
    stage.leave_copies_short(|stage| (lender_puts_twice(stage, 0..20), flood_lent_disk(stage)).1);
    assert_eq!(with_copies(&mut stage, 0..20, 1), 20);
    let before = evicted(&stage);
    stage.restart();
    stage.pass_ms(20_000);
    assert_eq!((stage.hits(0..20), evicted(&stage)), (20, before));
}

#[test]
fn a_new_primary_does_not_wait_for_room_that_evictions_freed_on_a_stopped_node() {
    for snapshots in [false, true] {
        let mut stage = busy_with_one_stopped();
        if snapshots {
            stage.master.snapshot_now();
            stage.pass_ms(100);
        }
        stage.nodes.remove(&0.into());
        stage.restart();
        stage.pass_ms(1000);
        put_twice(&mut stage, 3000..3100);
        stage.pass_ms(20_000);
        drain(&mut stage, 1);
        stage.pass_ms(20_000);
        assert_eq!(stage.namespace(1).objects, 0);
    }
}

#[test]
fn a_new_primary_waits_for_the_node_that_has_the_room() {
    let mut stage = nearly_full_beside_an_empty_disk();
    stage.pass_ms(1000);
    stage.nodes.remove(&3.into());
    stage.restart();
    stage.pass_ms(1000);
    (177..192).for_each(|key| _ = stage.put(key));
    let waiting = stage.wanted(192, SMALL);
    assert_eq!((stage.reserve(CLIENT, &waiting), evicted(&stage)), (Reserved::Later, 0));
}

/// Two nearly empty nodes, and a lent disk that keys 0 to 59 nearly fill.
fn beside_a_full_lent_disk() -> Stage {
    let mut stage = Stage::with_nodes(0);
    (0..2).for_each(|disk: u128| stage.add_disk(disk.into(), 1 << 24, 1 << 16));
    lend(&mut stage);
    for key in 0..60 {
        let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    stage
}

#[test]
fn a_lent_disk_evicts_for_no_other_client_while_a_node_that_has_room_restarts() {
    let mut stage = beside_a_full_lent_disk();
    stop(&mut stage, 0);
    let waiting = (100..200).find_map(|key| {
        let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &twice) else { return Some(twice) };
        stage.commit(CLIENT, &twice, &grants);
        None
    });
    assert_eq!((stage.hits(0..60), evicted(&stage)), (60, 0));
    start(&mut stage, 0);
    assert!(stage.save(CLIENT, &waiting.unwrap()).iter().all(|grant| grant.namespace != LENT.into()));

    // A node that stays away is not waited for.
    stop(&mut stage, 0);
    stage.pass_ms(11_000);
    put_twice(&mut stage, 200..220);
    assert_eq!(with_copies(&mut stage, 200..220, 2), 20);
}

#[test]
fn a_lent_disk_evicts_for_no_other_client_that_only_avoids_the_nodes() {
    let mut stage = beside_a_full_lent_disk();
    for key in 100..200 {
        let put = Reserve { avoid: vec![0.into(), 1.into()], ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &put);
    }
    assert_eq!((stage.hits(0..200), evicted(&stage)), (160, 0));
}

/// Keys 0 to 19 have two copies on three hosts. A worker can't reach disk 1, and disk 0 drains.
fn drain_onto_a_reported_disk() -> Stage {
    let mut stage = Stage::with_nodes(3);
    put_twice(&mut stage, 0..20);
    let address = stage.node(1).mount.disk.address.clone();
    stage.try_ask(CLIENT, Request::Unreachable(vec![(1.into(), address)]));
    drain(&mut stage, 0);
    for _ in 0..12 {
        stage.pass_ms(1000);
        assert!(stage.master.status().problems.iter().all(|it| !it.message.contains("too few hosts")));
    }
    assert!(stage.namespace(0).objects > 0);
    let says_why = |it: &Problem| it.kind == "copies_stuck" && it.message.contains("unreachable");
    assert!(stage.master.status().problems.iter().any(says_why));
    stage
}

#[test]
fn a_drain_goes_on_once_the_worker_reaches_the_disk_again() {
    let mut stage = drain_onto_a_reported_disk();
    stage.try_ask(CLIENT, Request::Unreachable(Vec::new()));
    stage.pass_ms(6000);
    assert_eq!((stage.namespace(0).objects, with_copies(&mut stage, 0..20, 2)), (0, 20));
}

#[test]
fn a_drain_goes_on_once_another_worker_has_reached_the_disk() {
    let (mut stage, other) = (drain_onto_a_reported_disk(), ConnectionId(3));
    stage.master.connected(other, Principal::Tenant(tenant()));
    let twice = Reserve { copies: 2, ..stage.wanted(20, SMALL) };
    stage.save(other, &twice);
    let address = stage.node(1).mount.disk.address.clone();
    stage.try_ask(CLIENT, Request::Unreachable(vec![(1.into(), address)]));
    stage.pass_ms(6000);
    assert_eq!((stage.namespace(0).objects, with_copies(&mut stage, 0..21, 2)), (0, 21));
}

/// The lender saves these keys with two copies, of which its disk can hold only the last few.
fn lender_puts_twice(stage: &mut Stage, keys: Range<u128>) {
    for key in keys {
        let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &twice);
    }
}

#[test]
fn a_copy_that_an_earlier_release_evicted_is_repaired_into_free_room() {
    let mut stage = beside_a_full_lent_disk();
    stage.pass_ms(2000);
    stage.leave_copies_short(|stage| lender_puts_twice(stage, 100..400));
    assert!(with_copies(&mut stage, 100..400, 1) > 200);
    stage.pass_ms(2000);
    assert_eq!(with_copies(&mut stage, 100..400, 2), 300);
}

#[test]
fn lenders_that_fill_their_disks_leave_nothing_to_repair() {
    for nodes in 0..4 {
        let mut stage = Stage::with_nodes(nodes);
        crate::witnesses::add_witness(&mut stage);
        lend(&mut stage);
        stage.lent.push(8.into());
        stage.add_node(8.into());
        stage.pass_ms(2000);
        lender_puts_twice(&mut stage, 0..600);
        stage.pass_ms(1000);
        let totals = stage.master.status().totals;
        assert_eq!(totals.copied, 0, "{nodes}");
        stage.pass_ms(20_000);
        assert_eq!(evicted(&stage), totals.evicted, "{nodes}");
        assert_none_is_short(&mut stage, 0..600);
        assert!(stage.hits(500..600) >= 50, "{nodes}");
    }
}

/// Three nodes and a lent disk, where some 400 copies fill the disks, a quota, or the record limit. Most objects lack one of theirs.
fn lender_at_each_limit() -> [Stage; 3] {
    let configures: [fn(&mut Config); 3] = [|_| {}, |_| {}, |config| config.max_records = 400];
    let mut stages = configures.map(|configure| Stage::new(0, configure));
    set_quota(&mut stages[1], 400);
    for (stage, blocks) in stages.iter_mut().zip([112, 4000, 4000]) {
        (0..3u128).for_each(|disk| stage.add_disk(disk.into(), blocks * 4096, 1 << 16));
        lend(stage);
        stage.pass_ms(2000);
        stage.leave_copies_short(|stage| lender_puts_twice(stage, 0..1000));
        stage.pass_ms(1000);
    }
    stages
}

#[test]
fn copies_that_an_earlier_release_evicted_are_made_again_in_a_full_cache_only_as_puts_come() {
    for (scene, mut stage) in lender_at_each_limit().into_iter().enumerate() {
        stage.restart();
        let (hits, before) = (stage.hits(0..1000), evicted(&stage));
        stage.pass_ms(20_000);
        assert_eq!((stage.hits(0..1000), evicted(&stage)), (hits, before), "{scene}");
        let short = with_copies(&mut stage, 0..1000, 1) as u64;
        assert!(short > 200 && stage.master.status().short_of_copies == short, "{scene}: {short}");
        for key in 1000..2000 {
            lender_puts_twice(&mut stage, key..key + 1);
            stage.pass_ms(50);
        }
        stage.pass_ms(20_000);
        assert_none_is_short(&mut stage, 0..2000);
        assert!(stage.hits(0..2000) >= 160, "{scene}: {}", stage.hits(0..2000));
    }
}

#[test]
fn no_repair_takes_the_room_that_a_put_has_freed_in_its_quota() {
    for blocks in [1, 6, 12, 50] {
        let mut stage = Stage::new(0, |_| {});
        crate::witnesses::add_witness(&mut stage);
        set_quota(&mut stage, 400);
        for disk in [8, LENT] {
            stage.lent.push(disk.into());
            stage.add_disk(disk.into(), 1 << 24, 1 << 16);
        }
        stage.pass_ms(2000);
        lender_puts_twice(&mut stage, 0..200);
        for key in 1000..1020 {
            let twice = Reserve { copies: 2, own_disk: Some(LENT.into()), ..stage.wanted(key, blocks * SMALL) };
            stage.save(CLIENT, &twice);
            assert_eq!(stage.hits(key..key + 1), 1);
        }
    }
}

#[test]
fn a_copy_spends_the_write_budget_only_if_it_was_begun() {
    for is_begun in [false, true] {
        let mut stage = beside_a_budget();
        let target = stage.nodes.remove(&1.into()).unwrap();
        drain(&mut stage, 0);
        let send = |stage: &mut Stage, message| stage.send(target.link, ToMaster::Node(1.into(), message));
        for beat in 0..20 {
            send(&mut stage, NodeMessage::Heartbeat(Health::Good, Load::default()));
            stage.pass_ms(200);
            if beat == 19 {
                stage.admin(AdminRequest::Drain { namespace: 0.into(), on: false });
            }
            for (_, order) in std::mem::take(&mut stage.unobeyed) {
                let NodeOrder::Copy { tenant, blocks, grant, .. } = order else { continue };
                let Identity { key, object, .. } = blocks.identity(0);
                let copy = CopyId { generation: grant.generation, object };
                let failed = NodeMessage::Copied { tenant, key, copy, durable: false };
                send(&mut stage, if is_begun { failed } else { NodeMessage::CopyNotBegun { tenant, key, copy } });
            }
        }
        stage.nodes.insert(1.into(), target);
        let put = Reserve { avoid: vec![0.into()], ..stage.wanted(100, SMALL) };
        assert_eq!(stage.reserve(CLIENT, &put) == Reserved::Declined, is_begun);
    }
}
