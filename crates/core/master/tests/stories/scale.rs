//! Large caches under crowds of clients, with faults in between.

use kvkeep_master::Config;
use kvkeep_protocol::{admin::*, control::ToMaster, mount::*, objects::*, *};
use rand::Rng;

use crate::{crowd::*, stage::*};

const MIB: u64 = 1 << 20;

fn crowd(seed: u64, disks: u128, disk_bytes: u64, configure: fn(&mut Config)) -> Crowd {
    let mut stage = Stage::new(0, configure);
    (0..disks).for_each(|disk| stage.add_disk(disk.into(), disk_bytes, 1 << 22));
    stage.pass_ms(100);
    Crowd::new(stage, seed)
}

fn set_quota(crowd: &mut Crowd, tenant: TenantId, bytes: u64) {
    assert_eq!(crowd.stage.admin(AdminRequest::SetQuota { tenant, bytes: Some(bytes) }), AdminReply::Done);
}

/// Commits what was granted, and saves, reads and removes recent chains, `width` of each.
fn ask_for_more(crowd: &mut Crowd, step: u64, width: u64, largest: u64) {
    let length_of = |chain: u64| 1 + (chain / 2 % 9) as usize;
    crowd.commit();
    for newest in step * width..(step + 1) * width {
        let mut recent = || newest.saturating_sub(crowd.rng.random_range(0..200 * width));
        let (old, read, removed) = (recent(), recent(), recent());
        let chain = if crowd.rng.random_ratio(1, 8) { old } else { newest };
        let size = crowd.rng.random_range(1..=largest);
        let (copies, pin) = (1 + u8::from(chain.is_multiple_of(7)), chain.is_multiple_of(11));
        let reserve = Reserve { copies, pin, ..crowd.chain(chain, length_of(chain), size) };
        crowd.reserve(chain, reserve);
        (0..3).for_each(|more| crowd.look_up(read + more, length_of(read + more)));
        crowd.remove(removed, step as usize % 4);
    }
}

/// Each step is answered before the next. Now and then a node or the master starts again.
fn churn(crowd: &mut Crowd, steps: u64, width: u64, largest: u64, check: impl Fn(&mut Crowd)) {
    let mut calm_since = 0;
    for step in 1..=steps {
        let gone = crowd.gone;
        ask_for_more(crowd, step, width, largest);
        crowd.finish();
        assert!(crowd.gone == gone || step == calm_since + 1, "a grant was refused with no fault at step {step}");
        crowd.stage.pass_ms(10);
        let disk = crowd.rng.random_range(0..crowd.stage.nodes.len() as u128).into();
        match crowd.rng.random_range(0..100) {
            0 => crowd.restart_master(),
            1 | 2 => crowd.stage.restart_node(disk),
            3 | 4 => crowd.stage.master.snapshot_now(),
            _ if !step.is_multiple_of(100) => continue,
            _ => {
                crowd.check_records();
                check(crowd);
                continue;
            }
        }
        calm_since = step;
    }
    assert!(crowd.hits > steps * width);
}

/// A record that the policy has lost track of would stay.
fn evict_everything(crowd: &mut Crowd) {
    crowd.commit();
    crowd.finish();
    [tenant(), other_tenant()].into_iter().for_each(|tenant| set_quota(crowd, tenant, 1));
    crowd.stage.pass_ms(3000);
    assert_eq!(crowd.stage.master.catalog().records(), 0);
}

#[test]
fn full_disks_stay_full_and_right_through_faults() {
    const DISK_BYTES: u64 = 160 * MIB;
    for seed in 0..2 {
        let mut crowd = crowd(seed, 3, DISK_BYTES, |_| {});
        set_quota(&mut crowd, other_tenant(), DISK_BYTES);
        churn(&mut crowd, 600, 40, 32_000, |crowd| {
            let catalog = crowd.stage.master.catalog();
            assert!(catalog.counted_bytes(catalog.tenant_number(other_tenant()).unwrap()) <= DISK_BYTES);
            assert!(catalog.held_by(catalog.tenant_number(other_tenant()).unwrap()).bytes <= DISK_BYTES / 8 * 9);
        });
        // Each disk reserves room for another's pinned copies.
        let room = crowd.stage.master.status().room_by_copies[0] / 3;
        for disk in (0..3).map(|disk| crowd.stage.namespace(disk)) {
            assert!(disk.objects > 4096 && disk.used > room / 100 * 94 && room > DISK_BYTES / 100 * 92, "{disk:?}");
        }
        evict_everything(&mut crowd);
    }
}

#[test]
fn many_large_disks_keep_to_the_record_limit() {
    const LIMIT: u64 = 70_000;
    let mut crowd = crowd(0, 70, 200 << 30, |config| {
        config.max_records = LIMIT;
    });
    churn(&mut crowd, 400, 100, 20 * MIB, |crowd| assert!(crowd.stage.master.catalog().records() <= LIMIT + 500));
    assert!(crowd.stage.master.catalog().records() > LIMIT - 2000);
    evict_everything(&mut crowd);
}

/// Victims wait in the log while records move out of sparse pages, and views of those pages stay open.
#[test]
fn records_stay_right_while_quotas_swing_and_the_log_jobs_and_snapshots_lag() {
    const LARGEST: u64 = 32_000;
    let mut crowd = crowd(0, 3, 160 * MIB, |_| {});
    crowd.stage.slow_snapshots = Some(Vec::new());
    for step in 1..900 {
        ask_for_more(&mut crowd, step, 60, LARGEST);
        crowd.stage.hold_log = crowd.rng.random_ratio(1, 3);
        crowd.stage.turn();
        crowd.take_answers();
        crowd.stage.hold_log = false;
        let (namespace, tenants) = (crowd.rng.random_range(0..3u128).into(), [tenant(), other_tenant()]);
        match crowd.rng.random_range(0..200) {
            0..2 => crowd.stage.restart_node(namespace),
            2..8 => crowd.stage.master.snapshot_now(),
            8..14 => {
                let jobs = crowd.stage.slow_snapshots.replace(Vec::new());
                jobs.into_iter().flatten().for_each(|job| crowd.stage.write_snapshot(job));
            }
            14..16 => set_quota(&mut crowd, tenants[step as usize % 2], step * LARGEST),
            16..26 => tenants.into_iter().for_each(|tenant| set_quota(&mut crowd, tenant, 1 << 40)),
            26..28 => crowd.stage.hold_jobs = true,
            28..50 => crowd.stage.release_jobs(),
            50..52 => _ = crowd.stage.admin(AdminRequest::Drain { namespace, on: step.is_multiple_of(3) }),
            52..100 => crowd.stage.pass_ms(50),
            _ => {}
        }
    }
    crowd.stage.release_jobs();
    crowd.finish();
    crowd.check_records();
    assert!(crowd.hits > 50_000);
    evict_everything(&mut crowd);
}

/// One flush that commits the last one's puts, and reserves this many lone keys for each of these requests.
fn flush_lone_puts(crowd: &mut Crowd, requests: std::ops::Range<u64>, puts: usize) {
    crowd.commit();
    for request in requests {
        let mut reserve = crowd.chain(request, puts, SMALL);
        reserve.objects.iter_mut().for_each(|wanted| wanted.link = None);
        crowd.reserve(request, reserve);
    }
    crowd.stage.turn();
    crowd.take_answers();
}

/// Each flush has as many puts as a driver gives it, and there is none without.
#[test]
fn one_disk_keeps_to_a_large_record_limit_under_ceaseless_puts() {
    const LIMIT: u64 = 530_000;
    const PUTS: usize = 256;
    let mut crowd = crowd(0, 1, 8 << 30, |config| config.max_records = LIMIT);
    for flush in 0..(LIMIT + 30_000) / PUTS as u64 {
        flush_lone_puts(&mut crowd, flush..flush + 1, PUTS);
    }
    let records = crowd.stage.master.catalog().records();
    assert!(records.abs_diff(LIMIT) < 2000, "{records}");
}

#[test]
fn eviction_keeps_up_however_many_puts_share_a_flush() {
    const LIMIT: u64 = 100_000;
    const PUTS: usize = 1000;
    let mut crowd = crowd(0, 4, 8 << 30, |config| config.max_records = LIMIT);
    for flush in 0..2 * LIMIT / (4 * PUTS as u64) {
        flush_lone_puts(&mut crowd, 4 * flush..4 * flush + 4, PUTS);
    }
    let records = crowd.stage.master.catalog().records();
    assert!(records.abs_diff(LIMIT) <= 8 * PUTS as u64, "{records}");
}

/// The victims are some two hundred times the disk's mean size.
#[test]
fn large_victims_among_small_objects_do_not_empty_a_disk() {
    const DISK_BYTES: u64 = 1 << 30;
    let mut crowd = crowd(0, 1, DISK_BYTES, |_| {});
    let save = |crowd: &mut Crowd, chain, length, size| {
        let reserve = crowd.chain(chain, length, size);
        crowd.reserve(chain, reserve);
        crowd.finish();
        crowd.commit();
        crowd.finish();
    };
    (0..20).for_each(|chain| save(&mut crowd, chain, 1000, SMALL));
    save(&mut crowd, 20, 100, 8 * MIB);
    // The rest of that chain is now the first to go.
    crowd.remove(20, 0);
    let mut least = DISK_BYTES;
    for chain in 21..60 {
        save(&mut crowd, chain, 1, 8 * MIB);
        least = if chain > 40 { least.min(crowd.stage.namespace(0).used) } else { least };
    }
    assert!(least > DISK_BYTES / 100 * 93, "{}% full", least * 100 / DISK_BYTES);
}

#[test]
fn reservations_past_the_record_limit_do_not_empty_the_cache() {
    const LIMIT: u64 = 640;
    let mut crowd = crowd(0, 1, 8 << 30, |config| config.max_records = LIMIT);
    flush_lone_puts(&mut crowd, 0..1, LIMIT as usize);
    crowd.commit();
    crowd.finish();
    for chain in 1..100 {
        let reserve = crowd.chain(2 * chain, 10, SMALL);
        crowd.stage.send(CLIENT, ToMaster::Request(RequestId(chain), Request::Reserve(reserve)));
    }
    assert_eq!(crowd.stage.master.catalog().records(), LIMIT);
}

/// As on an overloaded machine after a failover: few disks take puts at a time, and every put's caller gives up.
#[test]
fn puts_that_wait_for_room_and_give_up_do_not_empty_the_few_disks_that_are_open() {
    const DISKS: u128 = 10;
    const BLOCKS_EACH: u64 = 320;
    let mut crowd = crowd(0, DISKS, BLOCKS_EACH * 4096, |config| config.max_records = 3000);
    for request in 0..30 {
        flush_lone_puts(&mut crowd, request..request + 1, 100);
        crowd.commit();
        crowd.finish();
    }
    let before = crowd.stage.master.catalog().records();
    assert!(before > 2900, "{before}");

    let mut request = 100;
    for open in 0..DISKS {
        for disk in 0..DISKS {
            let health = if disk == open { Health::Good } else { Health::Behind };
            let link = crowd.stage.node(disk).link;
            crowd.stage.send(link, ToMaster::Node(disk.into(), NodeMessage::Heartbeat(health, Load::default())));
        }
        for _ in 0..40 {
            request += 2;
            let mut reserve = crowd.chain(request, 10, SMALL);
            reserve.objects.iter_mut().for_each(|wanted| wanted.link = None);
            crowd.stage.try_ask(CLIENT, Request::Reserve(Reserve { hold_ms: 100, ..reserve }));
        }
        crowd.stage.pass_ms(1200);
    }
    let records = crowd.stage.master.catalog().records();
    assert!(records >= DISKS as u64 * (BLOCKS_EACH * 9 / 10), "{records} of {before}");
}

/// The saves under way hold the oldest blocks, so each search for a victim passes over all of those first.
#[test]
fn a_burst_of_puts_on_a_full_disk_takes_little_of_any_one_flush() {
    const SAVES: usize = 300;
    const LENGTH: usize = 30;
    let mut crowd = crowd(0, 1, 20_000 * 4096, |_| {});
    // Random keys and no last blocks, so that the policy goes by age alone.
    let chain = |crowd: &mut Crowd, length| {
        let (mut reserve, mut parent) = (crowd.chain(0, length, SMALL), None);
        for Wanted { identity, link, .. } in &mut reserve.objects {
            identity.key = crowd.rng.random::<u128>().into();
            *link = link.map(|link| Link { parent: parent.replace(identity.key), is_last: false, ..link });
        }
        reserve
    };
    let commit = |crowd: &mut Crowd| {
        crowd.finish();
        crowd.commit();
        crowd.finish();
    };
    let mut growing = Vec::new();
    for _ in 0..SAVES {
        let mut reserve = chain(&mut crowd, LENGTH + 1);
        let next = Reserve { objects: reserve.objects.split_off(LENGTH), ..reserve.clone() };
        crowd.reserve(0, reserve.clone());
        commit(&mut crowd);
        // Its next block is to start over.
        assert!(matches!(crowd.stage.reserve(CLIENT, &next), Reserved::Granted(_)));
        let Identity { key, object, .. } = next.objects[0].identity;
        crowd.stage.try_ask(CLIENT, Request::Abort(vec![(key, object)]));
        growing.extend(reserve.objects.iter().map(|wanted| wanted.identity.key));
    }
    for _ in 0..120 {
        let objects = (0..100).map(|_| chain(&mut crowd, 1).objects[0].clone()).collect();
        crowd.reserve(0, Reserve::new(objects, 1000));
        commit(&mut crowd);
    }

    let mut burst = Vec::from_iter((0..1200).map(|_| chain(&mut crowd, 1)));
    let mut most_passed_over = 0;
    for _ in 0..5 {
        probe::take_reached();
        burst.iter().for_each(|put| crowd.reserve(0, put.clone()));
        while crowd.stage.turn() {
            let passed_over = probe::take_reached().remove("master: passed over a block of a save under way");
            most_passed_over = most_passed_over.max(passed_over.unwrap_or(0) as usize);
        }
        commit(&mut crowd);
        burst.retain(|put| !crowd.saved.contains_key(&put.objects[0].identity.key));
    }
    assert!((growing.len() / 2..10 * growing.len()).contains(&most_passed_over), "{most_passed_over}");
    assert_eq!(burst.len(), 0);
    let catalog = crowd.stage.master.catalog();
    assert!(growing.iter().all(|&key| catalog.holder(kvkeep_catalog::Name { tenant: tenant(), key }).is_some()));
}

/// K21.
#[test]
fn very_many_connections_that_never_stop_asking_bury_no_other_tenants_lookup() {
    let victim = TenantId::of("another");
    let stage = Stage::with_nodes(1);
    let mut queue = kvkeep_master::LookupQueue::new(stage.master.lookups(), 1);
    let lookup = |yields| Lookup { yields, wait_ms: 5000, ..Lookup::of(vec![1.into()]) };
    let at = |turn| kvkeep_protocol::Time(stage.now + std::time::Duration::from_millis(1) * turn);
    (0..1000).for_each(|_| queue.push(at(0), "flood", tenant(), lookup(false)));
    queue.push(at(1), "timely", victim, lookup(false));
    queue.push(at(1), "yielding", victim, lookup(true));
    let (mut to_ask_again, mut answered) = (1000, 0);
    for turn in 2..100 {
        (0..to_ask_again).for_each(|_| queue.push(at(turn), "flood", tenant(), lookup(false)));
        let cleared = queue.take_turn(at(turn)).cleared;
        to_ask_again = cleared.iter().filter(|waiting| waiting.caller == "flood").count();
        answered += cleared.len() - to_ask_again;
        assert!(to_ask_again > 0);
    }
    assert_eq!(answered, 2);
}

#[test]
fn a_connection_that_never_stops_asking_buries_no_other_lookup() {
    let stage = Stage::with_nodes(1);
    let (mut queue, now) =
        (kvkeep_master::LookupQueue::new(stage.master.lookups(), 1), kvkeep_protocol::Time(stage.now));
    let lookup = |yields| Lookup { yields, ..Lookup::of(vec![1.into()]) };
    queue.push(now, "timely", tenant(), lookup(false));
    queue.push(now, "yielding", tenant(), lookup(true));
    let (mut unanswered, mut others) = (0, Vec::new());
    for _ in 0..20 {
        while unanswered < 2000 {
            unanswered += 1;
            queue.push_beside((unanswered - 1) * lookup(false).weight(), now, "flood", tenant(), lookup(false));
        }
        for waiting in queue.take_turn(now).cleared {
            if waiting.caller == "flood" { unanswered -= 1 } else { others.push(waiting.caller) }
        }
        assert!(unanswered < 2000);
    }
    assert_eq!(others, ["timely", "yielding"]);
}
