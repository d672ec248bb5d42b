//! What the primary does unasked: copies, drains, quotas, expiry and eviction.

use std::sync::Arc;

use kvkeep_consensus::{Consensus, MemoryFolder, open};
use kvkeep_protocol::{admin::*, control::ToMaster, objects::*, *};

use crate::stage::*;

fn copies(stage: &mut Stage, key: u128) -> Vec<NamespaceId> {
    let Found::Hit(stored) = stage.find(key) else { panic!("{key} is not a hit") };
    stored.copies.into_iter().map(|copy| copy.namespace).collect()
}

#[test]
fn a_lost_copy_is_made_again_and_the_surplus_dropped_when_it_returns() {
    let mut stage = Stage::with_nodes(3);
    let twice = Reserve { copies: 2, ..stage.wanted(0, SMALL) };
    let away = stage.save(CLIENT, &twice)[0].namespace;
    stage.nodes.get_mut(&away).unwrap().beating = false;
    stage.pass_ms(2000);
    assert_eq!(copies(&mut stage, 0).len(), 1);
    stage.pass_ms(10_000);
    assert_eq!((copies(&mut stage, 0).len(), stage.master.catalog().records()), (2, 3));
    stage.nodes.get_mut(&away).unwrap().beating = true;
    stage.pass_ms(2000);
    assert_eq!((copies(&mut stage, 0).len(), stage.master.catalog().records()), (2, 2));
}

#[test]
fn a_drained_disk_ends_empty_and_nothing_is_lost() {
    let mut stage = Stage::with_nodes(2);
    (0..30).for_each(|key| _ = stage.put(key));
    assert!(stage.namespace(0).objects > 0);
    assert_eq!(stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true }), AdminReply::Done);
    stage.pass_ms(1000);
    assert_eq!((stage.namespace(0).objects, stage.hits(0..30), stage.put(30).namespace), (0, 30, 1.into()));
}

#[test]
fn a_flood_under_a_quota_evicts_only_its_own_and_a_purge_takes_the_rest() {
    let (mut stage, flooder, other) = (Stage::with_nodes(2), ConnectionId(5), TenantId::of("flood"));
    stage.master.connected(flooder, Principal::Tenant(other));
    (0..20).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.admin(AdminRequest::SetQuota { tenant: other, bytes: Some(16 * 4096) }), AdminReply::Done);
    for key in 0..500 {
        let put = stage.wanted(key, SMALL);
        stage.save(flooder, &put);
        assert!(stage.master.status().tenants.iter().all(|tenant| tenant.used <= tenant.quota.unwrap_or(u64::MAX)));
    }
    assert!(stage.master.status().objects >= 20 + 14);
    let too_large = stage.wanted(1000, 17 * 4096);
    assert_eq!(stage.reserve(flooder, &too_large), Reserved::Refused(NoRoom::LargerThanQuota));
    assert_eq!(stage.admin(AdminRequest::Purge(other)), AdminReply::Done);
    assert_eq!((stage.master.status().objects, stage.hits(0..20), stage.find_as(flooder, 499)), (20, 20, Found::Miss));
}

#[test]
fn an_object_past_its_time_to_live_misses_and_then_frees_its_space() {
    let mut stage = Stage::with_nodes(1);
    for key in 0..2 {
        let brief = Reserve { ttl_s: 2, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &brief);
    }
    stage.pass_ms(2000);
    assert_eq!(stage.hits(0..2), 2);
    stage.pass_ms(1000);
    assert_eq!(stage.find(0), Found::Miss);
    stage.put(0);
    stage.pass_ms(10_000);
    assert_eq!((stage.hits(0..1), stage.master.status().objects), (1, 1));
}

#[test]
fn a_master_that_wakes_from_a_pause_offers_nothing_that_expired_meanwhile() {
    let mut stage = Stage::with_nodes(1);
    let brief = Reserve { ttl_s: 30, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &brief);
    let lookup = Lookup { keys: vec![0.into()], prefix: false, probe: false, asked: 1, wait_ms: 1000, yields: false };
    let answer = |unix_s| {
        stage.master.lookups().answer(tenant(), &lookup, std::time::Duration::from_millis(25), unix_s).unwrap()
    };
    assert!(matches!(answer(20), Reply::Found(found) if matches!(found[..], [Found::Hit(_)])));
    assert_eq!(answer(60), Reply::Found(vec![Found::Later]));
}

#[test]
fn setting_the_wall_clock_expires_nothing_even_after_a_restart_but_suspending_the_machine_does() {
    let mut stage = Stage::with_nodes(1);
    let brief = Reserve { ttl_s: 1800, ..stage.wanted(0, SMALL) };
    stage.save(CLIENT, &brief);
    stage.wall_skew_s = 3600;
    stage.pass_ms(2000);
    stage.restart();
    stage.pass_ms(2000);
    assert_eq!(stage.hits(0..1), 1);
    stage.master.set_time_suspended(kvkeep_protocol::Time(stage.now), std::time::Duration::from_secs(1800));
    stage.pass_ms(20);
    assert_eq!(stage.find(0), Found::Miss);
}

#[test]
fn a_sole_master_counts_only_the_downtime_that_a_nodes_clock_confirms() {
    // How far the master's clock and the node's have moved on while the master was down, and the objects left.
    for (master_s, node_s, left) in
        [(0, 0, 2), (1_000_000, 0, 2), (0, 1_000_000, 2), (1_000_000, 600, 1), (3600, 3600, 0)]
    {
        let mut stage = Stage::with_nodes(1);
        for (key, ttl_s) in [(0, 300), (1, 1800)] {
            let brief = Reserve { ttl_s, ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &brief);
        }
        (stage.wall_skew_s, stage.nodes_wall_skew_s) = (master_s, node_s);
        stage.restart();
        assert_eq!(stage.hits(0..2), left, "after {master_s} s and {node_s} s");
        stage.pass_ms(2000);
        assert_eq!(stage.hits(0..2), left, "after {master_s} s and {node_s} s");
    }
}

#[test]
fn a_sole_master_that_starts_with_a_fast_clock_forgets_no_disk_early() {
    let mut stage = Stage::new(1, |config| config.retention = std::time::Duration::from_secs(70));
    stage.put(0);
    let node = stage.nodes.remove(&0.into()).unwrap();
    stage.pass_ms(11_000);
    stage.wall_skew_s = 1_000_000;
    stage.restart();
    stage.pass_ms(60_000);
    stage.nodes.insert(0.into(), node);
    stage.restart_node(0.into());
    assert_eq!(stage.hits(0..1), 1);
}

#[test]
fn an_object_that_a_fast_clock_expired_stays_gone_and_later_ones_get_their_whole_time() {
    let mut stage = Stage::with_nodes(1);
    let put = |stage: &mut Stage, key| {
        let brief = Reserve { ttl_s: 30, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &brief);
    };
    put(&mut stage, 0);
    // Until the log has the new time, no miss is given that another master could take back.
    stage.master.set_time_suspended(kvkeep_protocol::Time(stage.now), std::time::Duration::from_secs(60));
    stage.hold_log = true;
    stage.pass_ms(20);
    assert_eq!(stage.find(0), Found::Later);
    stage.hold_log = false;
    stage.settle();
    let removal = stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: None });
    assert_eq!(removal, Some(Reply::Removed(Removed::Miss)));

    stage.restart();
    assert_eq!(stage.find(0), Found::Miss);
    put(&mut stage, 1);
    stage.pass_ms(30_000);
    assert_eq!(stage.hits(1..2), 1);
    stage.pass_ms(1100);
    assert_eq!(stage.find(1), Found::Miss);
}

#[test]
fn a_purge_outlives_its_primary_and_no_earlier_grant_escapes_it() {
    for snapshot in [false, true] {
        let mut stage = Stage::with_nodes(1);
        (0..10).for_each(|key| _ = stage.put(key));
        let under_way = stage.wanted(10, SMALL);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &under_way) else { panic!() };
        // No sweep can finish.
        stage.hold_jobs = true;
        stage.send(OPERATOR, ToMaster::Admin(RequestId(0), AdminRequest::Purge(tenant())));
        assert_eq!((stage.commit(CLIENT, &under_way, &grants), stage.hits(0..11)), (Some(Committed::Gone), 0));
        stage.put(0);
        if snapshot {
            stage.master.snapshot_now();
        }
        stage.pass_ms(100);
        assert_eq!(stage.master.status().objects, 10);

        stage.hold_jobs = false;
        stage.restart();
        assert_eq!((stage.hits(0..1), stage.hits(1..11)), (1, 0));
        stage.pass_ms(1000);
        let erased = stage.master.catalog().namespaces().all(|(_, it)| it.mounted.erased_below > ExtentGeneration(0));
        assert_eq!((stage.master.status().objects, erased), (1, true));
    }
}

#[test]
fn a_purge_waits_for_no_grant_and_costs_other_tenants_none() {
    let (mut stage, bystander) = (Stage::with_nodes(1), ConnectionId(5));
    stage.master.connected(bystander, Principal::Tenant(TenantId::of("bystander")));
    stage.put(0);
    let [purged, spared] = [1, 2].map(|key| Reserve { hold_ms: 60_000, ..stage.wanted(key, SMALL) });
    assert!(matches!(stage.reserve(CLIENT, &purged), Reserved::Granted(_)));
    let Reserved::Granted(grants) = stage.reserve(bystander, &spared) else { panic!() };
    assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);
    assert_eq!(stage.commit(bystander, &spared, &grants), Some(Committed::Saved));
}

#[test]
fn at_the_record_limit_each_put_evicts() {
    let mut stage = Stage::new(2, |config| config.max_records = 20);
    (0..200).for_each(|key| _ = stage.put(key));
    assert!((18..=21).contains(&stage.master.catalog().records()));
}

#[test]
fn a_start_takes_increments_in_place_of_the_log_and_does_without_damaged_ones() {
    for is_damaged in [false, true] {
        let mut stage = Stage::new(1, |config| config.consensus.snapshot_after_bytes = 80_000);
        let increment = |stage: &Stage| stage.folder.files().into_keys().find(|name| name.starts_with("increment-"));
        stage.master.snapshot_now();
        stage.pass_ms(100);
        let mut keys = 0;
        while increment(&stage).is_none() {
            assert!(keys < 1000, "no increment was written");
            stage.put(keys);
            keys += 1;
        }
        stage.put(keys);
        let hits = |stage: &mut Stage| Vec::from_iter((0..=keys).map(|key| stage.hits(key..key + 1)));
        let before = hits(&mut stage);
        assert!(before.contains(&0) && before.ends_with(&[1]), "the increment holds evictions too");

        let mut files = stage.folder.files();
        if is_damaged {
            files.get_mut(&increment(&stage).unwrap()).unwrap().pop();
        }
        let restored = open(Arc::new(MemoryFolder::with_files(files.clone()))).unwrap().restored;
        let group = kvkeep_consensus::Config::new("master:1".into(), vec!["master:1".into()]);
        let started = Consensus::new(group, restored, [0; 32], Time::default());
        let replayed = stage.master.consensus().applied() - started.applied();
        assert_eq!(replayed > keys as u64, is_damaged, "{replayed} entries are replayed");

        stage.folder = MemoryFolder::with_files(files);
        stage.restart();
        assert_eq!(hits(&mut stage), before);
    }
}

#[test]
fn what_was_being_read_survives_a_promotion_and_a_flood() {
    for snapshot in [false, true] {
        let mut stage = Stage::with_nodes(1);
        (0..60).for_each(|key| _ = stage.put(key));
        for _ in 0..3 {
            assert_eq!(stage.hits(0..10), 10);
            stage.pass_ms(1100);
        }
        if snapshot {
            stage.master.snapshot_now();
            stage.pass_ms(100);
            assert!(stage.folder.files().keys().any(|name| name.starts_with("snapshot")));
        }
        stage.restart();
        (100..125).for_each(|key| _ = stage.put(key));
        assert_eq!(stage.hits(0..10), 10);
        assert!(stage.hits(10..60) < 40);
    }
}

#[test]
fn requests_go_on_while_a_snapshot_is_slow_and_it_holds_only_its_own_moment() {
    let mut stage = Stage::with_nodes(1);
    (0..20).for_each(|key| _ = stage.put(key));
    stage.slow_snapshots = Some(Vec::new());
    stage.master.snapshot_now();
    stage.pass_ms(30_000);
    let Found::Hit(Stored { object, .. }) = stage.find(0) else { panic!() };
    stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(object) });
    (20..40).for_each(|key| _ = stage.put(key));

    let [job] = stage.slow_snapshots.take().unwrap().try_into().ok().unwrap();
    stage.write_snapshot(job);
    stage.settle();
    stage.restart();
    assert_eq!((stage.find(0), stage.hits(1..40), stage.master.status().objects), (Found::Miss, 39, 39));
}

#[test]
fn records_move_out_of_sparse_pages_while_their_evictions_are_still_in_the_log() {
    let mut stage = Stage::with_nodes(1);
    let geometry = &mut stage.node(0).mount.disk.geometry;
    (geometry.data.length, geometry.max_extents) = (20_000 * 4096, 20_000);
    stage.restart_node(0.into());
    (0..16_000).for_each(|key| _ = stage.put(key));
    let slots = stage.master.catalog().slot_limit();

    // The victims span several entries, and pages are emptied after each.
    assert_eq!(stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(1000 * 4096) }), AdminReply::Done);
    stage.hold_log = true;
    stage.pass_ms(200);
    stage.hold_log = false;
    stage.pass_ms(200);
    let kept = stage.hits(0..16_000);
    assert!((900..=1000).contains(&kept) && kept as u64 == stage.master.catalog().objects(), "{kept}");

    // The disk fills again, and eviction still adds up.
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: None });
    stage.add_node(1.into());
    (20_000..45_000).for_each(|key| _ = stage.put(key));
    assert!(stage.namespace(0).used > 19_000 * 4096 && stage.namespace(1).objects > 0);
    assert!(stage.master.catalog().slot_limit() < slots + 5000);
    assert_eq!((stage.hits(0..16_000) + stage.hits(20_000..45_000)) as u64, stage.master.catalog().objects());
}
