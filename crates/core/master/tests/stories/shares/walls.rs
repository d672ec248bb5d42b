//! With quotas that fit the disks, a tenant within its own loses nothing to another, and waits for no other's keeps.

use super::*;

fn set_quota(stage: &mut Stage, blocks: u64) {
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(blocks * 4096) });
}

fn hits_as(stage: &mut Stage, client: ConnectionId, keys: std::ops::Range<u128>) -> usize {
    keys.filter(|&key| matches!(stage.find_as(client, key), Found::Hit(_))).count()
}

/// Each is read once, so that the policy would rather evict an idle tenant's objects.
fn put_and_read(stage: &mut Stage, keys: std::ops::Range<u128>) {
    for key in keys {
        let put = stage.wanted(key, SMALL);
        save_patiently(stage, BUSY, &put);
        assert_eq!(hits_as(stage, BUSY, key..key + 1), 1);
    }
}

#[test]
fn keeps_past_their_tenants_share_of_the_records_stop_no_put() {
    for has_grown in [false, true] {
        let mut stage = one_disk(10_000, 1 << 16, |config| config.max_records = 500);
        set_quota(&mut stage, 4000);
        (0..100).for_each(|key| _ = stage.put(key));
        let keep = Keep { keys: (0..100).map(Into::into).collect(), prefix: true, seconds: 3600, least_life_ms: 0 };
        assert_eq!(stage.try_ask(CLIENT, Request::Keep(keep)), Some(Reply::Kept(vec![(Kept::Yes, 100)])));
        if has_grown {
            stage.add_disk(1.into(), 90_000 * 4096, 1 << 16)
        } else {
            set_quota(&mut stage, 200)
        }
        flood(&mut stage);
        assert_eq!(stage.hits(0..100), 100);
        assert!(hits_as(&mut stage, BUSY, 1000..3000) >= 390);
    }
}

#[test]
fn runs_within_a_quota_take_no_other_tenants_records() {
    // With no time between them, the limit is reached within one of the primary's rounds.
    for gap_ms in [0, 50] {
        let mut stage = one_disk(100_000, 1 << 16, |config| config.max_records = 1000);
        set_quota(&mut stage, 40_000);
        give_busy_a_quota(&mut stage, 40_000);
        (0..300).for_each(|key| _ = stage.put(key));
        stage.pass_ms(100);
        for first in (1000..21_000u128).step_by(100) {
            let (object, keys) = (u128::from(stage.fresh()).into(), (first..first + 100).map(Into::into).collect());
            let blocks = Blocks { object, block_size: 100, first: 0, keys };
            stage.save(BUSY, &Reserve::new(vec![Wanted::new(&blocks, blocks.shape().footprint(), None)], 1000));
            assert_eq!(hits_as(&mut stage, BUSY, first..first + 1), 1);
            stage.pass_ms(gap_ms);
        }
        assert_eq!(stage.hits(0..300), 300);
        assert!(stage.master.catalog().counted_records() >= 950, "it may use what nobody else does");
    }
}

#[test]
fn a_lender_within_its_quota_takes_no_other_tenants_records() {
    let mut stage = one_disk(10_000, 1 << 16, |config| config.max_records = 500);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 10_000 * 4096, 1 << 16);
    set_quota(&mut stage, 10_000);
    give_busy_a_quota(&mut stage, 10_000);
    (0..200).for_each(|key| put_as(&mut stage, BUSY, key, 1));
    for key in 1000..3000 {
        let own = Reserve { own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
        save_patiently(&mut stage, CLIENT, &own);
    }
    assert_eq!((hits_as(&mut stage, BUSY, 0..200), stage.hits(1000..3000)), (200, 300));
}

#[test]
fn records_on_a_lent_disk_take_no_share_of_the_nodes_slots() {
    let (mut stage, quiet) = (one_disk(10_000, 500, |_| {}), ConnectionId(6));
    stage.master.connected(quiet, Principal::Tenant(TenantId::of("quiet")));
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 10_000 * 4096, 1 << 16);
    set_quota(&mut stage, 3000);
    give_busy_a_quota(&mut stage, 3000);
    for key in 0..1500 {
        let own = Reserve { own_disk: Some(9.into()), ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &own);
    }
    (0..100).for_each(|key| put_as(&mut stage, quiet, key, 1));
    flood(&mut stage);
    assert_eq!((hits_as(&mut stage, quiet, 0..100), stage.hits(0..1500)), (100, 1500));
}

fn four_nodes(quiet_quota: u64, busy_quota: u64) -> Stage {
    let mut stage = one_disk(500, 1 << 16, |_| {});
    (1..4u128).for_each(|disk| stage.add_disk(disk.into(), 500 * 4096, 1 << 16));
    set_quota(&mut stage, quiet_quota);
    give_busy_a_quota(&mut stage, busy_quota);
    stage
}

#[test]
fn quotas_that_add_up_to_all_of_the_disks_keep_their_tenants_apart() {
    for quota in [40, 200, 1000, 1800] {
        let mut stage = four_nodes(quota, 2000 - quota);
        (0..2 * u128::from(quota)).for_each(|key| _ = stage.put(key));
        stage.pass_ms(2000);
        let before = stage.hits(0..4000);
        put_and_read(&mut stage, 10_000..15_000);
        assert_eq!(stage.hits(0..4000), before, "with a quota of {quota}");
        assert!(stage.master.status().objects >= 1850, "with a quota of {quota}");
    }
}

#[test]
fn a_tenant_takes_no_other_tenants_room_while_a_node_is_away() {
    for (away_ms, copies) in [(2000, 1), (15_000, 1), (15_000, 2)] {
        let (mut stage, quiet) = (four_nodes(400, 1400), 360 / u128::from(copies));
        for key in 0..quiet {
            let put = Reserve { copies, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
        put_and_read(&mut stage, 10_000..12_000);
        stage.node(0).beating = false;
        stage.master.closed(stage.nodes[&0.into()].link);
        stage.pass_ms(away_ms);
        put_and_read(&mut stage, 12_000..14_000);
        assert!(hits_as(&mut stage, BUSY, 10_000..14_000) >= 1000);
        stage.node(0).beating = true;
        stage.restart_node(0.into());
        assert_eq!(stage.hits(0..quiet), quiet as usize, "after {away_ms} ms, with {copies} copies");
    }
}

#[test]
fn kept_runs_take_only_their_tenants_share_of_the_records() {
    let mut stage = one_disk(100_000, 1 << 16, |config| config.max_records = 1000);
    give_busy_a_quota(&mut stage, 40_000);
    let is_kept = |&first: &u128| {
        let (object, keys) = (u128::from(stage.fresh()).into(), || (first..first + 100).map(Into::into));
        let blocks = Blocks { object, block_size: 100, first: 0, keys: keys().collect() };
        stage.save(BUSY, &Reserve::new(vec![Wanted::new(&blocks, blocks.shape().footprint(), None)], 1000));
        let keep = Keep { keys: keys().collect(), prefix: true, seconds: 3600, least_life_ms: 0 };
        stage.try_ask(BUSY, Request::Keep(keep)) == Some(Reply::Kept(vec![(Kept::Yes, 100)]))
    };
    // Each counts as 21 of the 300 records that its tenant may keep.
    assert_eq!((0..4000).step_by(100).filter(is_kept).count(), 14);
}

#[test]
fn a_tenant_takes_no_other_tenants_room_on_the_small_host_that_each_of_its_puts_needs() {
    let mut stage = one_disk(5000, 1 << 16, |_| {});
    stage.add_disk(1.into(), 500 * 4096, 1 << 16);
    set_quota(&mut stage, 500);
    give_busy_a_quota(&mut stage, 4500);
    for (client, keys) in [(CLIENT, 0..100), (BUSY, 1000..3000)] {
        for key in keys {
            let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
            save_patiently(&mut stage, client, &twice);
        }
    }
    assert_eq!((stage.hits(0..100), hits_as(&mut stage, BUSY, 1000..3000)), (100, 400));
}

#[test]
fn a_large_put_at_its_quota_clears_no_other_tenants_objects_from_a_full_disk() {
    let mut stage = one_disk(4000, 1 << 16, |_| {});
    set_quota(&mut stage, 2000);
    give_busy_a_quota(&mut stage, 2000);
    for key in 0..1920 {
        [CLIENT, BUSY].into_iter().for_each(|client| put_as(&mut stage, client, key, 1));
    }
    stage.pass_ms(1000);
    for key in 9000..9003 {
        let large = stage.wanted(key, 300 * SMALL);
        save_patiently(&mut stage, BUSY, &large);
    }
    assert_eq!(stage.hits(0..1920), 1920);
}

#[test]
fn a_quota_that_counts_on_a_lent_disk_takes_no_other_tenants_room_on_the_nodes() {
    let mut stage = four_nodes(5000, 400);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 4000 * 4096, 1 << 16);
    (0..300).for_each(|key| put_as(&mut stage, BUSY, key, 1));
    stage.pass_ms(1000);
    (1000..7000).for_each(|key| _ = stage.put(key));
    assert_eq!(hits_as(&mut stage, BUSY, 0..300), 300);
    assert!(stage.hits(1000..7000) >= 1550);
}

#[test]
fn saves_under_way_take_no_other_tenants_room_while_a_node_is_away() {
    let mut stage = four_nodes(400, 1400);
    (0..320).for_each(|key| _ = stage.put(key));
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    // Each save is left waiting to write its last block again.
    for head in (10_000..17_000u128).step_by(1000) {
        for (depth, key) in (0..200u16).zip(head..) {
            let mut block = Reserve { hold_ms: 60_000, ..stage.wanted(key, SMALL) };
            block.objects[0].link = Some(Link { parent: (depth > 0).then(|| (key - 1).into()), depth, is_last: false });
            if depth < 199 {
                stage.save(BUSY, &block);
            } else {
                stage.reserve(BUSY, &block);
                stage.try_ask(BUSY, Request::Abort(vec![(key.into(), block.objects[0].identity.object)]));
            }
        }
    }
    assert!(stage.master.status().totals.evicted > 0);
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    assert_eq!(stage.hits(0..320), 320);
}

#[test]
fn a_chain_that_outgrows_what_other_tenants_leave_it_is_declined_and_keeps_its_head() {
    let mut with_a_node_away = four_nodes(600, 1400);
    with_a_node_away.node(0).beating = false;
    with_a_node_away.pass_ms(15_000);
    let mut at_the_record_limit = one_disk(10_000, 1 << 16, |config| config.max_records = 1500);
    set_quota(&mut at_the_record_limit, 5000);
    give_busy_a_quota(&mut at_the_record_limit, 5000);
    for mut stage in [with_a_node_away, at_the_record_limit] {
        (0..350).for_each(|key| _ = stage.put(key));
        stage.pass_ms(1000);
        let is_saved = |&(depth, key): &(u16, u128)| {
            let mut block = stage.wanted(key, SMALL);
            block.objects[0].link = Some(Link { parent: (depth > 0).then(|| (key - 1).into()), depth, is_last: false });
            match (0..10).map(|_| stage.reserve(BUSY, &block)).find(|answer| *answer != Reserved::Later) {
                Some(Reserved::Granted(grants)) => stage.commit(BUSY, &block, &grants).is_some(),
                _ => false,
            }
        };
        let saved = (0..1250).zip(10_000..).take_while(is_saved).count();
        // Nine tenths of the 1,150 that are left.
        assert!((1025..=1035).contains(&saved), "{saved}");
        assert_eq!((hits_as(&mut stage, BUSY, 10_000..12_000), stage.hits(0..350)), (saved, 350));
    }
}

#[test]
fn a_drain_onto_a_full_small_host_evicts_the_tenant_that_fills_it() {
    let mut stage = one_disk(5000, 1 << 16, |_| {});
    (1..3u128).for_each(|disk| stage.add_disk(disk.into(), 500 * 4096, 1 << 16));
    set_quota(&mut stage, 1500);
    give_busy_a_quota(&mut stage, 4400);
    for (client, keys) in [(CLIENT, 0..100), (BUSY, 1000..1800)] {
        for key in keys {
            let twice = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
            save_patiently(&mut stage, client, &twice);
        }
    }
    stage.admin(AdminRequest::Drain { namespace: 2.into(), on: true });
    stage.pass_ms(20_000);
    assert_eq!((stage.namespace(2).objects, stage.hits(0..100)), (0, 100));
}

#[test]
fn large_objects_do_not_make_way_for_another_tenants_small_ones_in_a_full_index() {
    let mut stage = one_disk(10_000, 500, |_| {});
    set_quota(&mut stage, 5000);
    give_busy_a_quota(&mut stage, 5000);
    flood(&mut stage);
    (0..200).for_each(|key| put_as(&mut stage, CLIENT, key, 10));
    assert_eq!(stage.hits(0..200), 200);
}

/// B1654.
#[test]
fn a_new_primary_keeps_tenants_apart_from_its_first_put() {
    let mut stage = one_disk(10_000, 1 << 16, |config| config.max_records = 500);
    set_quota(&mut stage, 5000);
    give_busy_a_quota(&mut stage, 5000);
    (0..100).for_each(|key| _ = stage.put(key));
    put_and_read(&mut stage, 1000..2000);
    stage.restart();
    stage.master.connected(BUSY, Principal::Tenant(TenantId::of("busy")));
    for key in 2000..3000 {
        put_as(&mut stage, BUSY, key, 1);
        hits_as(&mut stage, BUSY, key..key + 1);
    }
    assert_eq!((stage.hits(0..100), hits_as(&mut stage, BUSY, 1000..3000)), (100, 400));
}

/// B1650.
#[test]
fn a_third_tenant_at_its_quota_leaves_a_small_host_shared_as_before() {
    let (mut stage, third) = (one_disk(5000, 1 << 16, |_| {}), ConnectionId(6));
    stage.master.connected(third, Principal::Tenant(TenantId::of("third")));
    stage.add_disk(1.into(), 500 * 4096, 1 << 16);
    set_quota(&mut stage, 500);
    give_busy_a_quota(&mut stage, 4900);
    stage.admin(AdminRequest::SetQuota { tenant: TenantId::of("third"), bytes: Some(100 * 4096) });
    let mut put = |client, key, copies| {
        let put = Reserve { copies, ..stage.wanted(key, SMALL) };
        save_patiently(&mut stage, client, &put);
        hits_as(&mut stage, BUSY, key..key + 1);
    };
    (0..40).for_each(|key| put(CLIENT, key, 2));
    (0..100).for_each(|key| put(third, key, 1));
    for key in 1000..3000 {
        put(BUSY, key, 2);
        (0..8).for_each(|more| put(third, 8 * key + more, 1));
        (key % 20 == 0).then(|| put(third, key, 2));
    }
    assert_eq!(stage.hits(0..40), 40);
}

/// B1651.
#[test]
fn a_lent_disk_that_has_left_costs_no_tenant_its_share_of_the_nodes() {
    for is_own in [true, false] {
        let (mut stage, lender) = (four_nodes(400, 400), ConnectionId(7));
        stage.lent.push(8.into());
        stage.add_disk(8.into(), 4000 * 4096, 1 << 16);
        let (idle, busy) = if is_own { (CLIENT, BUSY) } else { (BUSY, CLIENT) };
        if is_own {
            let mut disk = FakeNode { link: lender, ..stage.node(8).clone() };
            (disk.mount.replaces, disk.mount.seen, disk.mount.newest.mount) = (None, None, None);
            (disk.mount.disk.host, disk.mount.disk.address) = ("9".into(), "9:1".into());
            stage.nodes.insert(9.into(), disk.clone());
            stage.master.connected(lender, Principal::Tenant(TenantId::of("busy")));
            stage.send(lender, control::ToMaster::Node(9.into(), mount::NodeMessage::Mount(disk.mount)));
            assert!(stage.namespace(9).writable);
            give_busy_a_quota(&mut stage, 5000);
        } else {
            set_quota(&mut stage, 5000);
        }
        stage.node(8).beating = false;
        (0..300).for_each(|key| put_as(&mut stage, idle, key, 1));
        stage.pass_ms(15_000);
        (1000..7000).for_each(|key| put_as(&mut stage, busy, key, 1));
        assert_eq!(hits_as(&mut stage, idle, 0..300), 300);
        assert!(hits_as(&mut stage, busy, 1000..7000) >= 1550);
    }
}

/// B1656.
#[test]
fn a_tenant_alone_on_old_nodes_loses_nothing_while_another_is_over_its_share() {
    (1..=5).for_each(save_beside_old_nodes);
}

fn save_beside_old_nodes(blocks: u64) {
    let (mut stage, third) = (one_disk(250, 1 << 16, |_| {}), ConnectionId(6));
    stage.master.connected(third, Principal::Tenant(TenantId::of("third")));
    stage.add_disk(1.into(), 250 * 4096, 1 << 16);
    (0..480).for_each(|key| _ = stage.put(key));
    (2..8u128).for_each(|disk| stage.add_disk(disk.into(), 250 * 4096, 1 << 16));
    set_quota(&mut stage, 775);
    give_busy_a_quota(&mut stage, 975);
    stage.admin(AdminRequest::SetQuota { tenant: TenantId::of("third"), bytes: Some(247 * 4096) });
    (6..8u128).for_each(|disk| _ = stage.admin(AdminRequest::Drain { namespace: disk.into(), on: true }));
    for (client, key) in [BUSY, third].into_iter().flat_map(|client| (0..1000).map(move |key| (client, key))) {
        stage.pass_ms(10);
        put_as(&mut stage, client, key, if client == third { blocks } else { 1 });
    }
    assert_eq!(stage.hits(0..480), 480, "with puts of {blocks} blocks");
    assert!(hits_as(&mut stage, third, 0..1000) as u64 * blocks >= 150);
}

/// B1673.
#[test]
fn a_tenants_shared_heads_take_no_other_tenants_room() {
    let mut stage = four_nodes(800, 800);
    for disk in 0..4 {
        stage.node(disk).mount.rack = Some(disk.to_string());
        stage.restart_node(disk.into());
    }
    (0..720).for_each(|key| put_as(&mut stage, BUSY, key, 1));
    for head in (1..25).map(|document| document * 1_000_000) {
        for key in head..head + 39 {
            let mut block = stage.prompt(key..key + 1, 1, SMALL);
            if key >= head + 30 {
                block.objects[0].link = Some(Link { parent: Some((head + 29).into()), depth: 30, is_last: false });
                stage.pass_ms(100);
            }
            save_patiently(&mut stage, CLIENT, &block);
        }
    }
    assert!(stage.master.status().totals.copied > 250);
    assert_eq!(hits_as(&mut stage, BUSY, 0..720), 720);
}

fn forget(stage: &mut Stage, disk: u128) {
    stage.nodes.remove(&disk.into());
    stage.pass_ms(15_000);
    assert_eq!(stage.admin(AdminRequest::Forget(disk.into())), kvkeep_protocol::admin::AdminReply::Done);
    stage.pass_ms(2000);
    assert!(stage.master.catalog().namespace_number(disk.into()).is_none());
}

/// B1678.
#[test]
fn a_forgotten_node_leaves_the_tenants_their_shares_of_the_rest() {
    for from_snapshot in [None, Some(false), Some(true)] {
        let mut stage = four_nodes(500, 1440);
        (0..280).for_each(|key| _ = stage.put(key));
        forget(&mut stage, 3);
        let before = stage.hits(0..280);
        if let Some(from_snapshot) = from_snapshot {
            from_snapshot.then(|| stage.master.snapshot_now());
            stage.pass_ms(500);
            stage.restart();
            stage.master.connected(BUSY, Principal::Tenant(TenantId::of("busy")));
        }
        put_and_read(&mut stage, 10_000..14_000);
        assert_eq!((before, stage.hits(0..280)), (210, 210));
        assert!(hits_as(&mut stage, BUSY, 10_000..14_000) >= 1200);
    }
}

/// B1678.
#[test]
fn a_forgotten_lent_disk_costs_no_other_tenant_its_share_of_the_nodes() {
    let mut stage = four_nodes(5000, 400);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 4000 * 4096, 1 << 16);
    (0..300).for_each(|key| put_as(&mut stage, BUSY, key, 1));
    forget(&mut stage, 9);
    (1000..7000).for_each(|key| _ = stage.put(key));
    assert_eq!(hits_as(&mut stage, BUSY, 0..300), 300);
    assert!(stage.hits(1000..7000) >= 1550);
}

#[test]
fn quotas_that_never_fitted_stay_upper_limits_however_many_nodes_are_replaced() {
    let mut stage = four_nodes(1500, 1500);
    for disk in 3..8 {
        forget(&mut stage, disk);
        stage.add_disk((disk + 1).into(), 500 * 4096, 1 << 16);
    }
    (0..1000).for_each(|key| _ = stage.put(key));
    stage.pass_ms(1000);
    put_and_read(&mut stage, 10_000..14_000);
    assert!(hits_as(&mut stage, BUSY, 10_000..14_000) >= 1400);
}

/// B1942.
#[test]
fn the_tenants_share_the_loss_of_a_forgotten_node() {
    let mut stage = four_nodes(950, 950);
    (2..4).for_each(|disk| forget(&mut stage, disk));
    (0..850).for_each(|key| _ = stage.put(key));
    stage.pass_ms(1000);
    put_and_read(&mut stage, 10_000..12_000);
    let held = (stage.hits(0..850), hits_as(&mut stage, BUSY, 10_000..12_000));
    assert!(held.0 >= 400 && held.1 >= 400, "{held:?}");
}

/// B1966.
#[test]
fn quotas_that_are_set_after_a_node_was_replaced_stay_upper_limits() {
    for had_quotas in [false, true] {
        let mut stage = one_disk(1000, 1 << 16, |_| {});
        had_quotas.then(|| (set_quota(&mut stage, 400), give_busy_a_quota(&mut stage, 400)));
        stage.add_disk(1.into(), 1000 * 4096, 1 << 16);
        forget(&mut stage, 0);
        set_quota(&mut stage, 900);
        give_busy_a_quota(&mut stage, 900);
        (0..800).for_each(|key| _ = stage.put(key));
        stage.pass_ms(1000);
        put_and_read(&mut stage, 10_000..14_000);
        let held = hits_as(&mut stage, BUSY, 10_000..14_000);
        assert!(held >= 800, "{held}");
    }
}

#[test]
fn quotas_that_needed_a_forgotten_node_can_be_set_again_and_still_keep_their_tenants_apart() {
    let mut stage = four_nodes(500, 1440);
    forget(&mut stage, 3);
    set_quota(&mut stage, 520);
    give_busy_a_quota(&mut stage, 1440);
    (0..280).for_each(|key| _ = stage.put(key));
    put_and_read(&mut stage, 10_000..14_000);
    assert_eq!(stage.hits(0..280), 280);
}

/// B1943.
#[test]
fn a_forgotten_node_leaves_a_lender_its_share_of_the_others() {
    // The quotas fitted the nodes, or else needed a little of the lent disk.
    for (quota, busy_quota) in [(300, 1680), (300, 1490), (400, 1680)] {
        let mut stage = four_nodes(quota, busy_quota);
        stage.lent.push(9.into());
        stage.add_disk(9.into(), 500 * 4096, 1 << 16);
        forget(&mut stage, 3);
        for key in 0..120 {
            let put = Reserve { avoid: vec![9.into()], will_keep: key < 30, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &put);
        }
        assert_eq!((stage.keep(0..30), stage.namespace(9).objects), (30, 0), "{quota} and {busy_quota}");
        stage.pass_ms(1000);
        put_and_read(&mut stage, 10_000..14_000);
        assert_eq!(stage.hits(0..120), 120, "{quota} and {busy_quota}");
        assert!(hits_as(&mut stage, BUSY, 10_000..14_000) >= 1200);
    }
}

#[test]
fn a_replaced_node_costs_no_tenant_its_share_where_the_quotas_count_on_a_lent_disk() {
    let mut stage = four_nodes(5000, 400);
    stage.lent.push(9.into());
    stage.add_disk(9.into(), 4000 * 4096, 1 << 16);
    stage.add_disk(4.into(), 500 * 4096, 1 << 16);
    forget(&mut stage, 3);
    (0..380).for_each(|key| put_as(&mut stage, BUSY, key, 1));
    stage.pass_ms(1000);
    (1000..9000).for_each(|key| _ = stage.put(key));
    assert_eq!(hits_as(&mut stage, BUSY, 0..380), 380);
}

/// B2013. All of its objects lie on the nodes that stay, where it then holds more than its part.
#[test]
fn a_reboot_under_another_tenants_flood_costs_a_tenant_nothing_within_its_quota() {
    for away_ms in [2000, 15_000] {
        let mut stage = one_disk(160, 1000, |_| {});
        (1..3u128).for_each(|disk| stage.add_disk(disk.into(), 160 * 4096, 1000));
        (0..113).for_each(|key| _ = stage.put(key));
        stage.add_disk(3.into(), 320 * 4096, 1000);
        set_quota(&mut stage, 160);
        give_busy_a_quota(&mut stage, 624);
        put_and_read(&mut stage, 1000..2000);
        stage.node(3).beating = false;
        stage.pass_ms(away_ms);
        for key in 113..128 {
            let put = stage.wanted(key, SMALL);
            save_patiently(&mut stage, CLIENT, &put);
            put_and_read(&mut stage, 100 * key..100 * key + 10);
            stage.pass_ms(100);
        }
        assert_eq!(stage.hits(0..128), 128, "{away_ms}");
    }
}

/// B2302. The lost copies are made again in free room, which once shrank every share.
#[test]
fn stand_ins_cost_an_idle_tenant_nothing_within_its_quota() {
    let mut stage = one_disk(100, 1000, |_| {});
    (1..6u128).for_each(|disk| stage.add_disk(disk.into(), 100 * 4096, 1000));
    set_quota(&mut stage, 240);
    give_busy_a_quota(&mut stage, 340);
    let put_twice = |stage: &mut Stage, client, keys: std::ops::Range<u128>| {
        for key in keys {
            let put = Reserve { copies: 2, ..stage.wanted(key, SMALL) };
            save_patiently(stage, client, &put);
        }
    };
    put_twice(&mut stage, CLIENT, 0..114);
    put_twice(&mut stage, BUSY, 1000..1095);
    stage.pass_ms(70_000);
    stage.node(0).beating = false;
    stage.pass_ms(15_000);
    assert!(stage.master.status().totals.copied > 50);
    for first in (2000..2300).step_by(10) {
        put_twice(&mut stage, BUSY, first..first + 10);
        stage.pass_ms(100);
    }
    assert_eq!(stage.hits(0..114), 114);
}

/// B2302. The writer holds nothing when the node goes, and the idle tenant nearly fills the nodes that stay.
#[test]
fn a_new_writer_takes_nothing_from_an_idle_tenant_while_a_node_is_away() {
    for (held, away_ms) in [(270, 3000), (270, 15_000), (300, 15_000)] {
        let mut stage = one_disk(160, 1000, |_| {});
        stage.add_disk(1.into(), 160 * 4096, 1000);
        (0..held).for_each(|key| _ = stage.put(key));
        stage.add_disk(2.into(), 320 * 4096, 1000);
        set_quota(&mut stage, 304);
        give_busy_a_quota(&mut stage, 304);
        stage.pass_ms(70_000);
        stage.node(2).beating = false;
        stage.pass_ms(away_ms);
        for key in 1000..1200 {
            let put = stage.wanted(key, SMALL);
            save_patiently(&mut stage, BUSY, &put);
            stage.pass_ms(10);
        }
        assert_eq!(stage.hits(0..held), held as usize, "{held} and {away_ms}");
        let left = hits_as(&mut stage, BUSY, 1000..1200);
        assert!(left >= (320 - held as usize) * 3 / 4, "the writer has {left} beside {held}");
    }
}
