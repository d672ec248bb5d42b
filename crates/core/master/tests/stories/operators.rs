//! What the status says of misses, and of the master's slack.

use kvkeep_catalog::{Catalog, MAX_TENANTS, run_in_turn};
use kvkeep_protocol::{
    ConnectionId, Principal, TenantId, Time,
    admin::{AdminReply, AdminRequest, Busy, Process},
    objects::*,
    outcomes::{Misses, Outcomes},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

/// Returns how many leading keys were hits.
fn ask_for(stage: &mut Stage, keys: impl IntoIterator<Item = u128>) -> usize {
    let keys: Vec<_> = keys.into_iter().map(Into::into).collect();
    let lookup = Lookup { prefix: true, asked: keys.len() as u32, ..Lookup::of(keys) };
    let Some(Reply::Found(found)) = stage.try_ask(CLIENT, Request::Lookup(lookup)) else { panic!() };
    found.iter().take_while(|found| matches!(found, Found::Hit(_))).count()
}

fn by_cause(stage: &Stage) -> [u64; 7] {
    let status = stage.master.status();
    assert_eq!(status.tenants[0].misses, status.misses);
    status.misses.by_cause().map(|(_, blocks)| blocks)
}

#[test]
fn each_block_of_a_prompt_misses_for_its_own_cause() {
    let mut stage = Stage::with_nodes(1);
    let (declined, removed, new) = (1001, 1002, 1003);
    for key in 0..BLOCKS.into() {
        stage.put(key);
    }
    stage.pass_ms(5000);
    for key in BLOCKS.into()..80 {
        stage.put(key);
    }
    stage.put(removed);
    let Found::Hit(Stored { object, .. }) = stage.find(removed) else { panic!() };
    stage.try_ask(CLIENT, Request::Remove { key: removed.into(), object: Some(object) });
    let given_up = stage.wanted(declined, SMALL).objects;
    stage.try_ask(CLIENT, Request::Unsaved(given_up));
    stage.pass_ms(500);
    let evicted = (0..80).find(|&key| stage.find(key) == Found::Miss).unwrap();
    let stored = (0..80).rfind(|&key| stage.find(key) != Found::Miss).unwrap();

    assert_eq!(ask_for(&mut stage, [stored, evicted, declined, removed, new, new + 1]), 1);
    assert_eq!(by_cause(&stage), [2, 1, 1, 0, 1, 0, 0]);
    let misses = stage.master.status().misses;
    assert_eq!((misses.avoidable, misses.evictions), (1, stage.master.status().totals.evicted));
    assert!((3..=5).contains(&misses.age_at_eviction().unwrap().as_secs()), "{misses:?}");

    stage.node(0).beating = false;
    stage.pass_ms(2000);
    assert_eq!(ask_for(&mut stage, [stored, new]), 0);
    assert_eq!(by_cause(&stage), [3, 1, 1, 1, 1, 0, 0]);
}

#[test]
fn blocks_behind_a_gap_miss_for_the_gaps_cause() {
    let mut stage = Stage::with_nodes(1);
    for key in 0..5 {
        stage.put(key);
    }
    let Found::Hit(Stored { object, .. }) = stage.find(0) else { panic!() };
    stage.try_ask(CLIENT, Request::Remove { key: 0.into(), object: Some(object) });
    stage.pass_ms(500);
    assert_eq!(ask_for(&mut stage, 0..5), 0);
    let Misses { removed, evicted, avoidable, .. } = stage.master.status().misses;
    assert_eq!((removed, evicted, avoidable), (5, 0, 0));

    for key in 5..80 {
        stage.put(key);
    }
    stage.pass_ms(500);
    let evicted = (1..80).find(|&key| stage.find(key) == Found::Miss).unwrap();
    let stored = (1..80).rfind(|&key| stage.find(key) != Found::Miss).unwrap();
    assert_eq!(ask_for(&mut stage, [evicted, stored]), 0);
    let Misses { removed, evicted, avoidable, .. } = stage.master.status().misses;
    assert_eq!((removed, evicted, avoidable), (5, 2, 2));

    assert_eq!(ask_for(&mut stage, [1000, stored]), 0);
    let Misses { never_saved, evicted, .. } = stage.master.status().misses;
    assert_eq!((never_saved, evicted), (2, 2));
}

#[test]
fn a_block_past_its_time_to_live_has_expired_however_it_went() {
    let mut stage = Stage::with_nodes(1);
    for key in 0..100 {
        let brief = Reserve { ttl_s: 10, ..stage.wanted(key, SMALL) };
        stage.save(CLIENT, &brief);
    }
    let ask_for_all = |stage: &mut Stage| {
        let before = stage.master.status().misses;
        let hits = (0..100).map(|key| ask_for(stage, [key]) as u64).sum::<u64>();
        let now = stage.master.status().misses;
        [hits, now.evicted - before.evicted, now.avoidable - before.avoidable, now.expired - before.expired]
    };
    let [hits, evicted, avoidable, expired] = ask_for_all(&mut stage);
    assert!(hits > 0 && avoidable > 0 && (hits + evicted, expired) == (100, 0));
    stage.hold_jobs = true;
    stage.pass_ms(12_000);
    assert!(stage.master.catalog().records() > 0);
    assert_eq!(ask_for_all(&mut stage), [0, 0, 0, 100], "before the sweep");
    stage.release_jobs();
    stage.pass_ms(3000);
    assert_eq!(stage.master.catalog().records(), 0);
    assert_eq!(ask_for_all(&mut stage), [0, 0, 0, 100], "after it");
}

#[test]
fn no_disks_are_promised_to_bring_back_what_was_purged_or_lost() {
    let mut stage = Stage::with_nodes(1);
    (0..100).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.admin(AdminRequest::Purge(tenant())), AdminReply::Done);
    (100..110).for_each(|key| _ = stage.put(key));
    stage.add_node(1.into());
    stage.node(0).beating = false;
    stage.pass_ms(20_000);
    assert_eq!(stage.admin(AdminRequest::Forget(0.into())), AdminReply::Done);
    assert_eq!((0..110).map(|key| ask_for(&mut stage, [key])).sum::<usize>(), 0);
    assert_eq!((by_cause(&stage), stage.master.status().misses.avoidable), ([0, 0, 0, 0, 100, 0, 10], 0));
}

#[test]
fn a_nodes_disk_that_has_been_away_for_hours_is_still_expected() {
    let mut stage = Stage::with_nodes(3);
    stage.node(0).beating = false;
    stage.pass_ms(20_000);
    assert!(!stage.namespace(0).departed && !stage.namespace(0).overdue);
    stage.pass_ms(3_700_000);
    assert!(stage.namespace(0).departed && stage.namespace(0).is_expected());
}

#[test]
fn of_6000_clients_the_late_ones_come_first_until_they_have_been_on_time_for_a_minute() {
    let mut stage = Stage::with_nodes(1);
    let (link, before) = (|pid: u32| ConnectionId(1 << 40 | u64::from(pid)), stage.master.status().client_count);
    for pid in 0..6000 {
        stage.master.learn_process(link(pid), Process { host: format!("gpu-{}", pid / 8), pid });
        stage.master.connected(link(pid), Principal::Tenant(tenant()));
    }
    let report = |stage: &mut Stage, late: &[u32]| {
        for pid in 0..6000 {
            let found_bytes = 1000 + u64::from(pid);
            let on_time_bytes = if late.contains(&pid) { 0 } else { found_bytes };
            stage.post(
                link(pid),
                Request::Report(Box::new(Outcomes { found_bytes, on_time_bytes, ..Default::default() })),
            );
        }
        stage.pass_ms(10_000);
        let listed = stage.master.status().clients;
        assert_eq!(listed.len(), 20);
        Vec::from_iter(listed[..3].iter().map(|client| client.process.as_ref().unwrap().pid))
    };
    assert_eq!(report(&mut stage, &[17, 4000]), [4000, 17, 5999]);
    let first = stage.master.status().clients.remove(0);
    assert_eq!((first.recent.late_bytes(), first.recent_ms / 1000), (5000, 10));
    assert_eq!(report(&mut stage, &[]), [4000, 17, 5999]);
    assert_eq!((0..5).map(|_| report(&mut stage, &[])).last().unwrap(), [5999, 5998, 5997]);

    stage.master.closed(link(5999));
    let AdminReply::Clients(all) = stage.admin(AdminRequest::Clients) else { panic!() };
    assert_eq!([all.len() as u64, stage.master.status().client_count], [before + 5999; 2]);
}

/// The hits and the misses of skewed traffic, after the cache has filled.
fn play(blocks: u64, requests: u64) -> (u64, Misses) {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), blocks * 4096, 2 * blocks);
    let (mut rng, mut hits) = (SmallRng::seed_from_u64(1), 0);
    for request in 0..requests {
        let key = (100_000.0 * rng.random::<f64>().powi(3)) as u128;
        if ask_for(&mut stage, [key]) == 1 {
            hits += 1;
        } else {
            stage.put(key);
        }
        stage.pass_ms(if request % 100 == 0 { 10 } else { 0 });
    }
    (hits, stage.master.status().misses)
}

#[test]
fn a_sample_of_the_keys_tells_what_twice_the_disks_would_hit() {
    const REQUESTS: u64 = 150_000;
    let ((hits, misses), (hits_at_twice, _)) = (play(10_000, REQUESTS), play(20_000, REQUESTS));
    let counted = misses.never_saved + misses.evicted;
    assert!(counted.abs_diff(REQUESTS - hits) < REQUESTS / 50, "{counted} of {}", REQUESTS - hits);
    let gain = hits_at_twice - hits;
    assert!(gain > REQUESTS / 20 && misses.avoidable.abs_diff(gain) < gain / 5, "{gain} against {misses:?}");
}

#[test]
fn a_master_is_a_problem_while_it_stays_saturated_and_not_after_one_burst() {
    let mut stage = Stage::with_nodes(1);
    let mut run = |seconds, percent| {
        for _ in 0..seconds {
            stage.master.set_busy(Time(stage.now), Busy { part: "core thread".into(), percent }, 0);
            stage.pass_ms(1000);
        }
        let status = stage.master.status();
        assert_eq!(status.masters[0].busy.as_ref().unwrap().percent, percent);
        status.problems.into_iter().map(|problem| problem.message).collect::<Vec<_>>()
    };
    assert!(run(20, 89).is_empty());
    assert!(run(9, 100).is_empty());
    assert!(run(1, 50).is_empty());
    assert_eq!(run(11, 90), ["Master master:1 has no slack left in its core thread."]);
    stage.pass_ms(3000);
    let status = stage.master.status();
    assert!(status.problems.is_empty() && status.masters[0].busy.is_none());
}

#[test]
fn a_crowded_primary_answers_a_report_only_while_it_has_little_to_do() {
    let mut stage = Stage::new(1, |config| config.direct_connections = 0);
    for (lookups, answer) in [(10, Some(Reply::Calm)), (3000, None), (10, Some(Reply::Calm))] {
        for _ in 0..20 {
            stage.hits(0..lookups / 10);
            stage.pass_ms(100);
        }
        assert_eq!(stage.try_ask(CLIENT, Request::Report(Box::default())), answer);
    }
}

#[test]
fn tenants_that_came_and_went_leave_their_places_and_only_their_purges_are_remembered() {
    let mut stage = Stage::new(1, |config| config.max_records = 1 << 20);
    stage.add_disk(9.into(), 1 << 30, 1 << 18);
    stage.put(0);
    let (visitor, job) = (ConnectionId(1 << 40), |number: usize| TenantId::of(&format!("job-{number}")));
    let (with_quota, purged) = (TenantId::of("with a quota"), TenantId::of("purged"));
    assert_eq!(stage.admin(AdminRequest::SetQuota { tenant: with_quota, bytes: Some(1 << 20) }), AdminReply::Done);
    assert_eq!(stage.admin(AdminRequest::Purge(purged)), AdminReply::Done);
    let purge = stage.master.catalog().purged_below(purged);
    let mut most_listed = 0;
    for number in 0..MAX_TENANTS + 1000 {
        stage.master.connected(visitor, Principal::Tenant(job(number)));
        let brief = Reserve { ttl_s: 1, ..stage.wanted(number as u128, 100) };
        stage.save(visitor, &brief);
        if number % 1000 == 999 {
            stage.pass_ms(1000);
            most_listed = most_listed.max(stage.master.status().tenants.len());
        }
    }
    assert!(most_listed < 6000, "{most_listed}");
    stage.master.connected(visitor, Principal::Tenant(job(0)));
    let lasting = stage.wanted(7, 100);
    stage.save(visitor, &lasting);
    stage.pass_ms(5000);

    let before = stage.master.status().tenants;
    let mut snapshot = Vec::new();
    stage.master.catalog().image().write(&mut snapshot, |_| 0).unwrap();
    let (read, _) = Catalog::read(&mut &snapshot[..], 1, run_in_turn).unwrap();
    assert!(read.known_tenants().eq(stage.master.catalog().known_tenants()));
    assert_eq!((read.tenant_number(purged), read.purged_below(purged), read.last_purge_of_any()), (None, purge, purge));
    assert!(purge > Default::default() && before.len() <= 1024 + 3);
    assert!(before.iter().any(|it| it.id == with_quota && it.quota == Some(1 << 20)));
    assert!(matches!(stage.find_as(visitor, 7), Found::Hit(_)) && stage.hits(0..1) == 1 && stage.hits(7..8) == 0);
}
