//! Where chains go, what a put may evict, and disks that clients can't reach.

use std::collections::{BTreeMap, BTreeSet};

use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, *};

use crate::stage::*;

const MIB: u64 = 1 << 20;

/// Disk `n` belongs to node `n / disks_each`.
pub fn fleet(nodes: u128, disks_each: u128, disk_bytes: u64, configure: fn(&mut kvkeep_master::Config)) -> Stage {
    let mut stage = Stage::new(0, configure);
    for disk in 0..nodes * disks_each {
        stage.add_disk(disk.into(), disk_bytes, 1 << 16);
        stage.node(disk).mount.disk.address = format!("node-{}:1", disk / disks_each).as_str().into();
        stage.restart_node(disk.into());
    }
    stage
}

/// Saves the blocks at these depths in one call, and gives their nodes. Blocks above `shared` are the chain's own.
fn save(stage: &mut Stage, chain: u128, shared: u16, depths: std::ops::Range<u16>, size: u64) -> Vec<Address> {
    let key = |depth: u16| if depth < shared { depth.into() } else { (chain + 1) << 16 | u128::from(depth) };
    let mut block = |depth: u16| {
        let mut block = stage.wanted(key(depth), size);
        let parent = depth.checked_sub(1).map(|depth| key(depth).into());
        block.objects[0].link = Some(Link { parent, depth, is_last: depth + 1 == depths.end });
        block
    };
    let (mut waiting, mut nodes): (Vec<_>, _) = (depths.clone().map(&mut block).collect(), BTreeMap::new());
    while let Some(first) = waiting.first() {
        let request =
            Reserve { objects: waiting.iter().map(|block| block.objects[0].clone()).collect(), ..first.clone() };
        let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, Request::Reserve(request)) else { panic!() };
        for (block, answer) in std::mem::take(&mut waiting).into_iter().zip(answers) {
            let Reserved::Granted(grants) = answer else {
                assert_eq!(answer, Reserved::Later);
                waiting.push(block);
                continue;
            };
            assert_eq!(stage.commit(CLIENT, &block, &grants), Some(Committed::Saved));
            nodes.insert(block.objects[0].link.unwrap().depth, grants[0].address.clone());
        }
    }
    nodes.into_values().collect()
}

/// The least share of the blocks that stay usable as a prefix, whichever node is down.
fn usable_at_worst(chains: &[Vec<Address>]) -> f64 {
    let usable = |down| chains.iter().map(|chain| chain.iter().take_while(|&node| node != down).count()).sum::<usize>();
    let nodes: BTreeSet<_> = chains.iter().flatten().collect();
    nodes.into_iter().map(usable).min().unwrap() as f64 / chains.iter().map(Vec::len).sum::<usize>() as f64
}

fn grow_chains(stage: &mut Stage, turn: u16) -> Vec<Vec<Address>> {
    let mut chains = vec![Vec::new(); 200];
    for (number, chain) in chains.iter_mut().enumerate() {
        for from in (0..32).step_by(turn.into()) {
            chain.extend(save(stage, number as u128, 0, from..from + turn, 4 * MIB));
        }
    }
    chains
}

#[test]
fn a_chain_lies_on_the_root_of_the_nodes_however_it_is_saved_and_however_full_the_disks() {
    let shapes =
        [(4, 1, 64, 32), (8, 3, 64, 1), (8, 1, 1, 4), (4, 2, 1, 32), (16, 1, 64, 3), (16, 2, 1, 4), (36, 1, 64, 8)];
    for (nodes, disks_each, disk_gib, turn) in shapes {
        let chains = grow_chains(&mut fleet(nodes, disks_each, disk_gib << 30, |_| {}), turn);
        let width = nodes.isqrt() as usize;
        let of_that_width = chains.iter().filter(|chain| BTreeSet::from_iter(*chain).len() == width).count();
        let usable = usable_at_worst(&chains);
        let promised = 1.0 - width as f64 / nodes as f64;
        assert!(of_that_width >= 190 && usable >= promised, "{nodes} nodes: {of_that_width} {usable}");
    }
}

#[test]
fn a_long_conversation_takes_turns_among_its_nodes_and_their_disks() {
    let mut stage = fleet(9, 2, 64 << 30, |_| {});
    (0..40).for_each(|turn| _ = save(&mut stage, 0, 0, turn * 3..turn * 3 + 3, 16 * MIB));
    let objects: Vec<_> = (0..18).map(|disk| stage.namespace(disk).objects).filter(|&count| count > 0).collect();
    assert_eq!(objects, [20; 6]);
}

/// Makes 100 puts for each heartbeat, to disks that can take so many in that time. Gives each disk's count at each beat.
fn put_on_drives_of(stage: &mut Stage, speeds: &[u64], beats: usize) -> Vec<Vec<u64>> {
    let beat = |_| {
        let mut counts = vec![0; speeds.len()];
        for _ in 0..100 {
            let key = stage.fresh().into();
            let home = stage.put(key).namespace;
            counts[(0..speeds.len()).find(|&disk| home == (disk as u128).into()).unwrap()] += 1;
        }
        for (disk, (count, speed)) in (0..).zip(counts.iter().zip(speeds)) {
            stage.node(disk).load.write = used(100 * count / speed);
        }
        stage.pass_ms(200);
        counts
    };
    (0..beats).map(beat).collect()
}

#[test]
fn a_slow_drive_gets_only_the_puts_that_it_can_take() {
    let mut stage = fleet(2, 2, 1 << 30, |_| {});
    let beats = put_on_drives_of(&mut stage, &[10, 100, 100, 100], 30);
    let slow: u64 = beats[10..].iter().map(|counts| counts[0]).sum();
    assert!((20 * 5..20 * 10).contains(&slow), "{beats:?}");
}

#[test]
fn new_nodes_among_full_ones_fill_faster_but_are_not_flooded() {
    let mut stage = fleet(12, 1, 2000 * 4096, |_| {});
    (0..24_000).for_each(|key| _ = stage.put(1 << 100 | key));
    (12..15).for_each(|disk| stage.add_disk(disk.into(), 2000 * 4096, 1 << 16));
    let beats = put_on_drives_of(&mut stage, &[25; 15], 30);
    for counts in &beats[10..] {
        let to_new: u64 = counts[12..].iter().sum();
        assert!(counts.iter().all(|&count| count < 25) && to_new > 100 * 3 / 15, "{beats:?}");
    }
}

/// Four full disks that have sent 100 MB/s, and an empty one that has just joined.
fn an_empty_disk_joins_full_ones_that_are_read() -> Stage {
    let mut stage = fleet(4, 1, 2000 * 4096, |_| {});
    (0..4).for_each(|disk| stage.node(disk).load.send.moved = 100_000_000);
    (0..10_000).for_each(|key| _ = stage.put(1 << 100 | key));
    stage.pass_ms(2000);
    stage.add_disk(4.into(), 2000 * 4096, 1 << 16);
    stage
}

fn of_100_puts_to_the_new_disk(stage: &mut Stage) -> usize {
    let keys = Vec::from_iter((0..100).map(|_| stage.fresh()));
    keys.into_iter().filter(|&key| stage.put(key.into()).namespace == 4.into()).count()
}

/// B2600. An ordinary turn is 20 puts.
#[test]
fn an_empty_disk_takes_few_puts_until_its_link_has_shown_a_good_rate() {
    let mut stage = an_empty_disk_joins_full_ones_that_are_read();
    for (sent, puts) in [(0, 1..=12), (10_000_000, 1..=12), (50_000_000, 25..=100)] {
        stage.node(4).load.send.moved = sent;
        stage.pass_ms(1000);
        let taken = of_100_puts_to_the_new_disk(&mut stage);
        assert!(puts.contains(&taken), "{taken} puts after sending {sent} bytes a second");
    }
}

#[test]
fn an_empty_disk_that_nobody_reads_fills_faster_after_five_seconds_of_puts() {
    let mut stage = an_empty_disk_joins_full_ones_that_are_read();
    assert!(of_100_puts_to_the_new_disk(&mut stage) <= 12);
    stage.node(4).load.write.moved = 4096;
    stage.pass_ms(6000);
    assert!(of_100_puts_to_the_new_disk(&mut stage) >= 25);
}

#[test]
fn a_disk_that_nobody_reads_holds_back_eviction_while_the_cluster_first_fills() {
    let mut stage = fleet(4, 1, 500 * 4096, |_| {});
    (0..4).for_each(|disk| stage.node(disk).load.send.moved = 100_000_000);
    (0..1400).for_each(|key| _ = stage.put(key));
    stage.pass_ms(2000);
    stage.add_disk(4.into(), 1500 * 4096, 1 << 16);
    (1400..3000).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.master.status().totals.evicted, 0);
}

#[test]
fn conversations_under_one_system_prompt_spread_evenly() {
    for length in [1, 6] {
        let mut stage = fleet(4, 1, 64 << 30, |_| {});
        save(&mut stage, 0, 2, 0..2, MIB);
        (0..100).for_each(|chain| _ = save(&mut stage, chain, 2, 2..2 + length, MIB));
        let objects: Vec<_> = (0..4).map(|disk| stage.namespace(disk).objects / u64::from(length)).collect();
        assert!(objects.iter().all(|count| (22..=28).contains(count)), "{objects:?}");
    }
}

#[test]
fn full_disks_evict_nothing_while_one_that_is_new_avoided_or_still_opening_has_room() {
    let mut stage = Stage::with_nodes(2);
    (0..200).for_each(|key| _ = stage.put(key));
    let evicted = stage.master.status().totals.evicted;
    stage.add_disk(2.into(), 4 * BLOCKS * 4096, 1000);
    (200..300).for_each(|key| _ = stage.put(key));
    let avoiding = Reserve { avoid: vec![2.into()], ..stage.wanted(300, SMALL) };
    assert_eq!(stage.save(CLIENT, &avoiding)[0].namespace, 2.into());

    stage.hold_jobs = true;
    stage.restart_node(2.into());
    let waiting = stage.wanted(301, SMALL);
    assert_eq!(stage.reserve(CLIENT, &waiting), Reserved::Later);
    stage.release_jobs();
    stage.save(CLIENT, &waiting);
    assert_eq!(stage.master.status().totals.evicted, evicted);
}

#[test]
fn a_put_that_asks_again_and_again_evicts_once_on_one_disk() {
    let mut stage = Stage::with_nodes(4);
    (0..400).for_each(|key| _ = stage.put(key));
    let objects = |stage: &Stage| [0, 1, 2, 3].map(|disk| stage.namespace(disk).objects);
    let (before, large) = (objects(&stage), stage.wanted(1000, 20 * 4096 - 8));
    stage.hold_log = true;
    (0..10).for_each(|_| assert_eq!(stage.reserve(CLIENT, &large), Reserved::Later));
    stage.hold_log = false;
    stage.save(CLIENT, &large);
    let lost: Vec<_> = before.into_iter().zip(objects(&stage)).map(|(a, b)| a - b).filter(|&lost| lost > 0).collect();
    assert!(matches!(lost[..], [..=22]), "{lost:?}");
}

#[test]
fn a_drain_keeps_a_tenant_within_its_quota_and_costs_it_nothing() {
    let mut stage = Stage::with_nodes(2);
    (0..40).for_each(|key| _ = stage.put(key));
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(40 * 4096) });
    let drain = AdminRequest::Drain { namespace: 0.into(), on: true };
    stage.master.receive(Time(stage.now), OPERATOR, control::ToMaster::Admin(RequestId(0), drain));
    for _ in 0..200 {
        stage.now += std::time::Duration::from_millis(4);
        stage.master.tick(Time(stage.now), stage.wall());
        stage.turn();
        assert!(stage.master.status().tenants[0].used <= 40 * 4096);
    }
    assert_eq!((stage.namespace(0).objects, stage.hits(0..40)), (0, 40));
}

#[test]
fn a_drain_with_nowhere_to_go_is_a_problem() {
    let mut stage = fleet(2, 1, BLOCKS * 4096, |_| {});
    let twice = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &twice);
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    stage.pass_ms(20_000);
    assert_eq!(problems(&stage), ["copies_stuck"]);
    stage.add_node(2.into());
    stage.pass_ms(20_000);
    assert_eq!((problems(&stage).len(), stage.namespace(0).objects), (0, 0));
}

/// Or the one copy left would be copied back, at the cost of another object.
#[test]
fn a_live_copy_takes_its_object_with_it_whatever_hidden_ones_that_has() {
    let mut stage = Stage::with_nodes(3);
    let twice = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    let away = stage.save(CLIENT, &twice)[0].namespace;
    stage.nodes.get_mut(&away).unwrap().beating = false;
    stage.pass_ms(12_000);
    let copies = |key| {
        stage.put(key);
        stage.master.catalog().copies(kvkeep_catalog::Name { tenant: tenant(), key: 0.into() }).count()
    };
    let mut counts = Vec::from_iter((1..400).map(copies));
    counts.dedup();
    assert_eq!((counts, stage.find(0)), (vec![3, 0], Found::Miss));
}

fn problems(stage: &Stage) -> Vec<String> {
    stage.master.status().problems.into_iter().map(|problem| problem.kind).collect()
}

/// How many of 30 puts go to disk 0. Those commit only if the client `can_reach` it.
fn puts_to_disk_0(stage: &mut Stage, client: ConnectionId, can_reach: bool) -> usize {
    let went_there = |_: &_| {
        let key = stage.fresh().into();
        let put = stage.wanted(key, SMALL);
        let Reserved::Granted(grants) = stage.reserve(client, &put) else { panic!() };
        if can_reach || grants[0].namespace != 0.into() {
            stage.commit(client, &put, &grants);
        }
        grants[0].namespace == 0.into()
    };
    (0..30).filter(went_there).count()
}

fn disk_0_is_unreachable() -> Request {
    Request::Unreachable(vec![(0.into(), "node-0:1".into())])
}

#[test]
fn saves_avoid_a_disk_that_clients_cannot_reach_until_it_comes_back() {
    let (mut stage, second, third) = (fleet(3, 1, 1 << 30, |_| {}), ConnectionId(5), ConnectionId(6));
    [second, third].into_iter().for_each(|client| stage.master.connected(client, Principal::Tenant(tenant())));
    stage.try_ask(CLIENT, disk_0_is_unreachable());
    assert_eq!((puts_to_disk_0(&mut stage, CLIENT, false), problems(&stage)), (0, vec!["disk_unreachable".into()]));
    // One client at a time finds out for itself.
    assert!(puts_to_disk_0(&mut stage, second, false) > 0);
    assert_eq!(puts_to_disk_0(&mut stage, third, false), 0);
    stage.pass_ms(31_000);
    assert!(puts_to_disk_0(&mut stage, CLIENT, true) >= 8 && problems(&stage).is_empty());
}

#[test]
fn a_disk_that_has_moved_is_not_blamed_for_its_old_address() {
    let mut stage = fleet(3, 1, 1 << 30, |_| {});
    stage.try_ask(CLIENT, disk_0_is_unreachable());
    assert_eq!(problems(&stage), ["disk_unreachable"]);
    stage.node(0).mount.disk.address = "elsewhere:1".into();
    stage.restart_node(0.into());
    // The client goes on dialling the old address, and reporting it.
    stage.try_ask(CLIENT, disk_0_is_unreachable());
    assert!(problems(&stage).is_empty() && puts_to_disk_0(&mut stage, CLIENT, true) >= 8);
}

#[test]
fn a_client_that_lies_about_a_disk_does_not_close_it_to_others() {
    let (mut stage, other_tenant) = (fleet(3, 1, 1 << 30, |_| {}), ConnectionId(5));
    stage.master.connected(other_tenant, Principal::Tenant(TenantId::of("other")));
    for (liar, accomplice) in (100..110).zip(200..).map(|(a, b)| (ConnectionId(a), ConnectionId(b))) {
        [liar, accomplice].into_iter().for_each(|client| stage.master.connected(client, Principal::Tenant(tenant())));
        stage.try_ask(liar, disk_0_is_unreachable());
        assert!(puts_to_disk_0(&mut stage, CLIENT, true) >= 8);
        puts_to_disk_0(&mut stage, accomplice, false);
        assert!(puts_to_disk_0(&mut stage, other_tenant, true) >= 8 && puts_to_disk_0(&mut stage, CLIENT, true) >= 8);
        stage.pass_ms(3000);
    }
}

/// Disk 0 is empty and the other two are full of the usual tenant's keys, from 0 up. Gives how many of those hit.
fn one_empty_disk_beside_full_ones() -> (Stage, usize) {
    let mut stage = fleet(3, 1, BLOCKS * 4096, |_| {});
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    (0..200).for_each(|key| _ = stage.put(key));
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: false });
    stage.master.connected(RIVAL, Principal::Tenant(TenantId::of("rival")));
    let stored = stage.hits(0..200);
    (stage, stored)
}

const RIVAL: ConnectionId = ConnectionId(5);

#[test]
fn a_tenant_that_says_it_cannot_reach_the_empty_disk_evicts_only_its_own_objects() {
    let (mut stage, stored) = one_empty_disk_beside_full_ones();
    stage.try_ask(RIVAL, disk_0_is_unreachable());
    stage.pass_ms(100);
    for key in 1000..1200 {
        let put = stage.wanted(key, SMALL);
        assert_ne!(stage.save(RIVAL, &put)[0].namespace, 0.into());
    }
    let larger_than_all_it_has = stage.wanted(2000, 30 * SMALL);
    assert_eq!(stage.reserve(RIVAL, &larger_than_all_it_has), Reserved::Declined);
    // Nor do the other tenant's puts evict, on the rival's word.
    (200..230).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..230), stored + 30);
}

#[test]
fn an_empty_disk_that_two_tenants_cannot_reach_holds_back_no_eviction() {
    let (mut stage, stored) = one_empty_disk_beside_full_ones();
    [CLIENT, RIVAL].into_iter().for_each(|client| _ = stage.try_ask(client, disk_0_is_unreachable()));
    stage.pass_ms(100);
    let put = stage.wanted(2000, 30 * SMALL);
    assert_ne!(stage.save(RIVAL, &put)[0].namespace, 0.into());
    assert!(stage.hits(0..200) < stored);
}

#[test]
fn tenants_that_are_shut_out_put_no_disk_in_doubt_and_cost_no_other_its_objects() {
    let ((mut stage, stored), third) = (one_empty_disk_beside_full_ones(), ConnectionId(77));
    stage.master.connected(third, Principal::Tenant(TenantId::of("third")));
    for client in [RIVAL, third] {
        [Request::ShutOut, disk_0_is_unreachable()].into_iter().for_each(|request| _ = stage.try_ask(client, request));
    }
    stage.pass_ms(100);
    let put = stage.wanted(2000, 30 * SMALL);
    assert_eq!(stage.reserve(RIVAL, &put), Reserved::Declined);
    (200..230).for_each(|key| _ = stage.put(key));
    assert_eq!((stage.hits(0..230), problems(&stage)), (stored + 30, Vec::new()));
}

#[test]
fn an_empty_disk_whose_reports_were_withdrawn_holds_back_eviction_again() {
    let (mut stage, stored) = one_empty_disk_beside_full_ones();
    for report in [disk_0_is_unreachable(), Request::Unreachable(Vec::new())] {
        [CLIENT, RIVAL].into_iter().for_each(|client| _ = stage.try_ask(client, report.clone()));
    }
    stage.pass_ms(100);
    let puts = Vec::from_iter((200..230).map(|key| stage.wanted(key, SMALL)));
    let grants = Vec::from_iter(puts.iter().map(|put| stage.reserve(CLIENT, put)));
    for (put, granted) in puts.iter().zip(grants) {
        let Reserved::Granted(grants) = granted else { panic!("{granted:?}") };
        stage.commit(CLIENT, put, &grants);
    }
    stage.pass_ms(100);
    assert_eq!(stage.hits(0..230), stored + 30);
}

#[test]
fn a_block_may_follow_one_that_is_reserved_on_a_disk_since_forgotten() {
    for commit_is_in_log in [false, true] {
        let mut stage = fleet(3, 1, 64 << 30, |_| {});
        let mut head = Reserve { hold_ms: 60_000, ..stage.wanted(0, 64 * MIB) };
        head.objects[0].link = Some(Link { parent: None, depth: 0, is_last: false });
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &head) else { panic!() };
        let gone = grants[0].namespace;
        let node = stage.nodes.remove(&gone).unwrap();
        stage.master.closed(node.link);
        stage.settle();

        // The commit goes into a later entry than the forgetting, and that entry is kept from the log's disk.
        stage.hold_log = true;
        stage.send(OPERATOR, control::ToMaster::Admin(RequestId(1), AdminRequest::Forget(gone)));
        stage.hold_log = false;
        if commit_is_in_log {
            stage.post(CLIENT, Request::Commit(vec![Written::new(head.objects[0].identity, &grants[0])]));
        }
        stage.turn();
        stage.hold_log = true;
        stage.settle();
        assert_eq!(stage.master.status().namespaces.len(), 2);

        let mut child = stage.wanted(1, 64 * MIB);
        child.objects[0].link = Some(Link { parent: Some(0.into()), depth: 1, is_last: true });
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &child) else { panic!() };
        assert_ne!(grants[0].namespace, gone);
    }
}

#[test]
fn a_client_that_names_a_disk_it_does_not_lend_is_refused_and_evicts_nothing() {
    let (mut stage, rival) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(rival, Principal::Tenant(TenantId::of("rival")));
    (0..60).for_each(|key| _ = stage.put(key));
    (1..4).for_each(|disk: u128| stage.add_node(disk.into()));
    stage.lent.push(4.into());
    stage.add_node(4.into());
    for (client, disk) in [(rival, 0), (CLIENT, 0), (rival, 4)] {
        let reserve = Reserve { own_disk: Some(disk.into()), ..stage.wanted(100, 30 * SMALL) };
        assert_eq!(stage.reserve(client, &reserve), Reserved::Refused(NoRoom::AnothersDisk));
    }
    assert_eq!(stage.hits(0..60), 60);
}

#[test]
fn a_put_may_be_declined_after_the_disk_that_was_making_room_for_it_is_forgotten() {
    let mut stage = Stage::with_nodes(1);
    stage.lent.push(1.into());
    stage.add_node(1.into());
    let on_lent_disk = |reserve| Reserve { own_disk: Some(1.into()), ..reserve };
    for key in 0..60 {
        let reserve = on_lent_disk(stage.wanted(key, SMALL));
        stage.save(CLIENT, &reserve);
    }
    let mut waiting = on_lent_disk(stage.wanted(100, 20 * SMALL));
    stage.leave_waiting(CLIENT, &waiting);
    let lender = stage.nodes.remove(&1.into()).unwrap();
    stage.master.closed(lender.link);
    stage.settle();
    assert_eq!(stage.admin(AdminRequest::Forget(1.into())), AdminReply::Done);
    stage.put(101);

    // So deep in a chain, it would outgrow the cache.
    waiting.objects[0].link = Some(Link { parent: Some(99.into()), depth: 1000, is_last: true });
    waiting.own_disk = None;
    assert_eq!(stage.reserve(CLIENT, &waiting), Reserved::Declined);
}

#[test]
fn a_drain_ends_though_an_objects_other_two_copies_share_a_host() {
    let mut stage = Stage::with_nodes(2);
    let twice = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &twice);
    // While disk 0 is away, its copy is made again on another disk of the same host.
    stage.add_node(2.into());
    stage.node(2).mount.disk.host = stage.node(0).mount.disk.host.clone();
    stage.restart_node(2.into());
    stage.node(0).beating = false;
    stage.pass_ms(12_000);
    stage.admin(AdminRequest::Drain { namespace: 1.into(), on: true });
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    stage.add_node(3.into());
    stage.pass_ms(10_000);
    let objects = [0, 1, 2, 3].map(|disk| stage.namespace(disk).objects);
    assert!(matches!(objects, [1, 0, 0, 1] | [0, 0, 1, 1]), "{objects:?}");
}

#[test]
fn a_long_save_waits_for_its_lenders_first_mount_and_is_not_declined() {
    let mut stage = Stage::with_nodes(1);
    let mut block = Reserve { own_disk: Some(1.into()), ..stage.wanted(0, SMALL) };
    block.objects[0].link = Some(Link { parent: Some(99.into()), depth: 2 * BLOCKS as u16, is_last: true });
    assert_eq!(stage.reserve(CLIENT, &block), Reserved::Later);
    stage.lent.push(1.into());
    stage.add_disk(1.into(), 10 * BLOCKS * 4096, 1000);
    assert_eq!(stage.save(CLIENT, &block)[0].namespace, 1.into());
}

#[test]
fn a_drain_waits_for_the_room_of_a_failing_drive_until_that_is_mended_or_drained_too() {
    for (health, is_mended) in [(Health::ReadOnly, true), (Health::Failed, true), (Health::ReadOnly, false)] {
        let mut stage = Stage::with_nodes(3);
        (0..177).for_each(|key| _ = stage.put(key));
        stage.add_disk(3.into(), 2 * BLOCKS * 4096, 1000);
        let fail_for = |stage: &mut Stage, beats| {
            for _ in 0..beats {
                let link = stage.node(3).link;
                stage.send(link, ToMaster::Node(3.into(), NodeMessage::Heartbeat(health, Load::default())));
                stage.pass_ms(200);
            }
        };
        stage.node(3).beating = false;
        fail_for(&mut stage, 1);
        stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        fail_for(&mut stage, 75);
        let status = stage.master.status();
        assert_eq!((stage.hits(0..177), status.totals.evicted), (177, 0), "{health:?}");
        assert!(status.problems.iter().any(|it| it.kind == "copies_stuck" && it.message.contains("failing")));

        if is_mended {
            stage.node(3).beating = true;
            stage.pass_ms(2000);
            assert_eq!(stage.hits(0..177), 177);
        } else {
            stage.admin(AdminRequest::Drain { namespace: 3.into(), on: true });
            fail_for(&mut stage, 25);
        }
        assert_eq!(stage.namespace(0).objects, 0, "{health:?}");
    }
}

#[test]
fn a_drain_onto_a_disk_that_one_worker_cannot_reach_goes_on_once_an_idle_one_has() {
    let mut stage = Stage::with_nodes(2);
    (0..20).for_each(|key| _ = stage.put(key));
    let address = stage.node(1).mount.disk.address.clone();
    stage.try_ask(CLIENT, Request::Unreachable(vec![(1.into(), address)]));
    stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
    (1000..1020).for_each(|client| stage.master.connected(ConnectionId(client), Principal::Tenant(tenant())));
    stage.pass_ms(8000);
    assert_eq!(stage.namespace(0).objects, 10);
    stage.reaching.push(ConnectionId(1019));
    stage.pass_ms(15_000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..20)), (0, 20));
}
