//! The bytes, names and purges of key spaces.

use kvkeep_catalog::{Catalog, run_in_turn};
use kvkeep_protocol::{
    ExtentGeneration,
    admin::{AdminReply, AdminRequest},
    key_spaces::{KeySpace, KeySpaceTag},
    objects::*,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

fn wanted(stage: &mut Stage, id: &str, key: u128) -> Reserve {
    let mut reserve = stage.wanted(key, SMALL);
    let object = &mut reserve.objects[0].identity.object;
    *object = object.tagged(KeySpaceTag::of(id));
    reserve
}

fn name(stage: &mut Stage, id: &str) {
    stage.try_ask(
        CLIENT,
        Request::KeySpace(vec![(KeySpace { model: "llama".into(), id: id.into() }, Default::default())]),
    );
}

fn fill(stage: &mut Stage, id: &str, keys: std::ops::Range<u128>) {
    name(stage, id);
    for key in keys {
        let reserve = wanted(stage, id, key);
        stage.save(CLIENT, &reserve);
    }
}

fn ticket(stage: &mut Stage) -> ExtentGeneration {
    let AdminReply::Ticket(ticket) = stage.admin(AdminRequest::TakeTicket) else { panic!() };
    ticket
}

fn purge(stage: &mut Stage, id: &str, ticket: ExtentGeneration) {
    let request =
        AdminRequest::PurgeKeySpace { tenant: tenant(), tag: KeySpaceTag::of(id), ticket, groups: Vec::new() };
    assert_eq!(stage.admin(request), AdminReply::Done);
}

/// Each one's id, workers and blocks.
fn listed(stage: &Stage) -> Vec<String> {
    let key_spaces = stage.master.status().tenants.remove(0).key_spaces;
    key_spaces.iter().map(|it| format!("{} {} {}", it.key_space.id, it.workers, it.used / 4096)).collect()
}

#[test]
fn a_key_space_is_listed_after_its_workers_have_gone_until_it_is_purged() {
    let mut stage = Stage::with_nodes(2);
    fill(&mut stage, "old", 0..10);
    fill(&mut stage, "new", 10..30);
    (30..35).for_each(|key| _ = stage.put(key));
    assert_eq!(listed(&stage), ["new 1 20", "old 0 10"]);
    assert_eq!(stage.master.status().tenants[0].unlisted_bytes(), 5 * 4096);
    stage.restart();
    stage.pass_ms(2000);
    assert_eq!(listed(&stage), ["new 0 20", "old 0 10"]);

    let ticket = ticket(&mut stage);
    purge(&mut stage, "old", ticket);
    assert_eq!((stage.hits(0..10), stage.hits(10..35), listed(&stage)), (0, 25, vec!["new 0 20".into()]));
    // The same request may be sent again, and the tenant's own purge is another.
    fill(&mut stage, "old", 0..3);
    purge(&mut stage, "old", ticket);
    assert_eq!(stage.hits(0..10), 3);
    assert_eq!(stage.admin(AdminRequest::PurgeOnce(tenant(), ticket)), AdminReply::Done);
    assert_eq!(stage.hits(0..35), 0);
}

#[test]
fn only_the_purged_key_spaces_puts_are_cut_short() {
    let mut stage = Stage::with_nodes(1);
    let begun = [("old", 0), ("new", 1)].map(|(id, key)| {
        let reserve = Reserve { hold_ms: 10_000, ..wanted(&mut stage, id, key) };
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &reserve) else { panic!() };
        (reserve, grants)
    });
    let ticket = ticket(&mut stage);
    purge(&mut stage, "old", ticket);
    let ends = begun.map(|(reserve, grants)| stage.commit(CLIENT, &reserve, &grants));
    assert_eq!(ends, [Some(Committed::Gone), Some(Committed::Saved)]);
}

#[test]
fn a_snapshot_from_before_the_sweep_keeps_the_purge_the_names_and_the_bytes() {
    let mut stage = Stage::with_nodes(1);
    fill(&mut stage, "old", 0..10);
    fill(&mut stage, "new", 10..30);
    let (ticket, tag) = (ticket(&mut stage), KeySpaceTag::of("old"));
    stage.hold_jobs = true;
    let request = AdminRequest::PurgeKeySpace { tenant: tenant(), tag, ticket, groups: Vec::new() };
    stage.send(OPERATOR, kvkeep_protocol::control::ToMaster::Admin(Default::default(), request));
    assert_eq!((stage.hits(0..10), stage.hits(10..30)), (0, 20));

    let (catalog, mut snapshot) = (stage.master.catalog(), Vec::new());
    catalog.image().write(&mut snapshot, |_| 0).unwrap();
    let (read, _) = Catalog::read(&mut &snapshot[..], 1, run_in_turn).unwrap();
    let live =
        (0..30).filter(|&key| read.live_holder(kvkeep_catalog::Name { tenant: tenant(), key: key.into() }).is_some());
    assert!(read.records() == 30 && live.eq(10..30));
    assert!(read.key_spaces(tenant()).eq(catalog.key_spaces(tenant())));
    assert!(read.last_purge_of(tenant()) > ticket && read.last_purge_of_any() == catalog.last_purge_of_any());
}

#[test]
fn years_of_new_weights_leave_few_names_and_purges_but_those_that_are_needed() {
    let mut stage = Stage::with_nodes(1);
    fill(&mut stage, "lasting", 0..5);
    for step in 0..4200 {
        fill(&mut stage, &step.to_string(), 5..6);
        purge(&mut stage, &step.to_string(), ExtentGeneration(u64::MAX));
    }
    fill(&mut stage, "last", 5..6);
    assert_eq!(listed(&stage), ["last 1 1", "lasting 0 5"]);
    let catalog = stage.master.catalog();
    assert!(catalog.key_spaces(tenant()).count() <= 256 && catalog.key_space_purges().count() < 200);
}

#[test]
fn where_no_two_workers_agree_none_is_shown_as_gone_and_the_log_comes_to_rest() {
    let mut stage = Stage::with_nodes(0);
    stage.add_disk(0.into(), 1 << 30, 1000);
    let name_all = |stage: &mut Stage, saves: bool| {
        for worker in 0..300 {
            let (link, id) = (kvkeep_protocol::ConnectionId(1 << 40 | worker), worker.to_string());
            stage.master.connected(link, kvkeep_protocol::Principal::Tenant(tenant()));
            let key_space = KeySpace { model: "llama".into(), id: id.clone() };
            stage.try_ask(link, Request::KeySpace(vec![(key_space, Default::default())]));
            let reserve = wanted(stage, &id, worker.into());
            saves.then(|| stage.save(CLIENT, &reserve));
        }
        stage.master.catalog().commands_applied()
    };
    assert_eq!(name_all(&mut stage, true), name_all(&mut stage, false));
    let listed = listed(&stage);
    assert!(listed.len() >= 256 && listed.iter().all(|it| it.ends_with(" 1 1")), "{listed:?}");
}

#[test]
fn extra_copies_count_toward_neither_a_key_space_nor_the_compression() {
    let mut stage = Stage::with_nodes(0);
    (0..4).for_each(|disk| stage.add_disk(disk.into(), 1 << 30, 1000));
    name(&mut stage, "id");
    let mut reserve = stage.wanted(0, 8 << 20);
    reserve.objects[0].identity.object = reserve.objects[0].identity.object.tagged(KeySpaceTag::of("id"));
    stage.save(CLIENT, &reserve);
    for _ in 0..20 {
        stage.try_ask(CLIENT, Request::Lookup(Lookup { asked: 1, ..Lookup::of(vec![0.into()]) }));
        stage.pass_ms(100);
    }
    let mut status = stage.master.status();
    let tenant = status.tenants.remove(0);
    assert!(status.extra_copies > 0 && tenant.used < status.used);
    assert_eq!((tenant.key_spaces[0].used, tenant.uncompressed), (tenant.used, 8 << 20));
}

/// The policy samples keys by their bits, so they must look random.
fn digest(key: u128) -> u128 {
    SmallRng::seed_from_u64(key as u64).random()
}

/// A working set takes 70% of the cache, and one request in four is never repeated. Gives the hit rate of the others in the
/// key space "new", and what is left of "old".
fn after_new_weights(is_named: bool, change: fn(&mut Stage)) -> (f64, usize) {
    const PROMPTS: u128 = 450;
    let (mut stage, mut rng) = (Stage::with_nodes(0), SmallRng::seed_from_u64(5));
    stage.add_disk(0.into(), 680 * 4096, 2000);
    let mut play = |stage: &mut Stage, id: &str, first: u128, requests: u32| {
        let (mut hits, mut asked) = (0, 0);
        for _ in 0..requests {
            let is_repeated = rng.random_ratio(3, 4);
            let key = if is_repeated { digest(first + rng.random_range(0..PROMPTS)) } else { rng.random() };
            asked += u32::from(is_repeated);
            if let Found::Hit(_) = stage.find(key) {
                hits += 1;
            } else {
                let reserve = wanted(stage, id, key);
                stage.save(CLIENT, &reserve);
            }
            is_named.then(|| name(stage, id));
            stage.pass_ms(10);
        }
        f64::from(hits) / f64::from(asked)
    };
    play(&mut stage, "old", 0, 8400);
    change(&mut stage);
    let hit_rate = play(&mut stage, "new", PROMPTS, 6000);
    (hit_rate, (0..PROMPTS).filter(|&key| stage.find(digest(key)) != Found::Miss).count())
}

#[test]
fn after_new_weights_the_hit_rate_returns_as_if_the_old_blocks_had_been_purged() {
    let [left, unnamed] = [true, false].map(|is_named| after_new_weights(is_named, |_| {}));
    let purged = after_new_weights(true, |it| purge(it, "old", ExtentGeneration(u64::MAX)));
    let figures = format!("{left:?} left, {unnamed:?} with no names, {purged:?} purged");
    assert!(left.0 > purged.0 - 0.02 && left.1 == 0 && unnamed.0 < purged.0 - 0.04, "{figures}");
}

#[test]
fn a_key_space_goes_first_only_while_its_model_has_workers_and_it_has_none() {
    const OTHER: kvkeep_protocol::ConnectionId = kvkeep_protocol::ConnectionId(1 << 40);
    // "idle" is read more than "busy", which is saved last. Then new saves need a part of the room.
    let left_of_idle = |model: &str, has_worker: bool, is_read_again: bool| {
        let mut stage = Stage::with_nodes(0);
        stage.add_disk(0.into(), 200 * 4096, 2000);
        stage.master.connected(OTHER, kvkeep_protocol::Principal::Tenant(tenant()));
        let idle = Request::KeySpace(vec![(KeySpace { model: model.into(), id: "idle".into() }, Default::default())]);
        stage.try_ask(OTHER, idle.clone());
        for key in 0..40 {
            let reserve = wanted(&mut stage, "idle", key);
            stage.save(CLIENT, &reserve);
        }
        fill(&mut stage, "busy", 40..170);
        (0..5).for_each(|_| assert_eq!(stage.hits(0..40), 40));
        for _ in 0..10 {
            name(&mut stage, "busy");
            has_worker.then(|| stage.try_ask(OTHER, idle.clone()));
            stage.pass_ms(5000);
        }
        assert_eq!(stage.master.status().objects, 170, "nothing goes until room is needed");
        assert!(!is_read_again || stage.hits(0..40) == 40);
        stage.pass_ms(3000);
        fill(&mut stage, "busy", 170..240);
        stage.hits(0..40)
    };
    assert_eq!(left_of_idle("llama", false, false), 0);
    let spared =
        [left_of_idle("llama", true, false), left_of_idle("qwen", false, false), left_of_idle("llama", false, true)];
    assert_eq!(spared, [40; 3]);
}
