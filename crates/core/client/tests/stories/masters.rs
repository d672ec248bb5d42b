//! Lookups keep to one master until it is late, trouble adds little to the load, and resending a request is safe.

use kvkeep_client_core::{
    Status::{Hit, Miss},
    *,
};
use kvkeep_protocol::{
    Address, ConnectionId, Epoch,
    control::{Announce, FromMaster},
    objects::*,
};

use crate::stage::*;

fn exists(stage: &mut Stage) -> CallId {
    stage.start(Call::Exists { keys: keys(1), prefix: false })
}

/// Three masters that know of each other. Master 0 leads.
fn group(crowded: bool) -> Stage {
    group_with_seed(crowded, 7)
}

fn group_with_seed(crowded: bool, seed: u8) -> Stage {
    let mut stage = Stage::with_seed(seed);
    for master in 0..3 {
        stage.machine.received(stage.now, ConnectionId(master), FromMaster::Announce(announcement(master, crowded)));
    }
    stage
}

fn announcement(master: u64, crowded: bool) -> Announce {
    let address = |master| Address::from(format!("master{master}:1").as_str());
    Announce {
        purged: None,
        history: None,
        cluster: Some(1.into()),
        leads: (master == 0).then_some(Epoch(1)),
        sender: address(master),
        masters: (0..3).map(address).collect(),
        left_behind: Vec::new(),
        ticket: (crowded && master == 0).then_some(ConnectionId(77)),
        voters: Vec::new(),
        abstains: false,
    }
}

fn miss() -> Reply {
    Reply::Found(vec![Found::Miss])
}

/// The master that each request waits at.
fn asked(stage: &Stage) -> Vec<u64> {
    stage.sent.iter().filter(|sent| !matches!(sent.request, Request::Report(_))).map(|sent| sent.master).collect()
}

fn lookup(sent: &Sent) -> &Lookup {
    let Request::Lookup(lookup) = &sent.request else { panic!("{sent:?}") };
    lookup
}

#[test]
fn a_client_keeps_to_the_primary_or_once_that_is_crowded_to_a_master_of_its_own() {
    for crowded in [false, true] {
        let mut clients_at = [0; 3];
        for seed in 0..90 {
            let mut stage = group_with_seed(crowded, seed);
            let mut masters = Vec::new();
            for _ in 0..10 {
                let call = exists(&mut stage);
                masters.extend(asked(&stage));
                stage.answer(miss());
                assert_eq!(stage.statuses(call), [Miss]);
            }
            assert_eq!(masters, [masters[0]; 10]);
            clients_at[masters[0] as usize] += 1;
        }
        assert!(
            if crowded { clients_at.iter().all(|&count| count > 20) } else { clients_at[0] == 90 },
            "{clients_at:?}"
        );
    }
}

#[test]
fn a_crowded_cluster_is_sent_one_batch_at_a_time_and_late_answers_in_a_row_bring_a_rest_in_proportion() {
    let mut stage = group(true);
    (0..6).for_each(|_| _ = exists(&mut stage));
    let home = asked(&stage)[0];
    assert_eq!(asked(&stage), [home]);
    let mut answer_after = |took_ms, idle_ms| {
        stage.wait_ms(took_ms);
        while !stage.sent.is_empty() {
            stage.answer(miss());
        }
        stage.wait_ms(idle_ms);
        exists(&mut stage);
        asked(&stage) == [home]
    };
    assert!(answer_after(0, 0));
    assert!(answer_after(50, 0), "one late answer brings no rest");
    assert!(!answer_after(50, 79));
    assert!(answer_after(0, 1));
}

#[test]
fn a_master_that_is_starting_is_not_asked_until_it_has_caught_up() {
    let mut stage = group(true);
    exists(&mut stage);
    let home = asked(&stage)[0];
    stage.answer(miss());
    for abstains in [true, false] {
        let announce = Announce { abstains, ..announcement(home, true) };
        stage.machine.received(stage.now, ConnectionId(home), FromMaster::Announce(announce));
        exists(&mut stage);
        assert_eq!(asked(&stage) != [home], abstains);
        stage.answer(miss());
    }
}

#[test]
fn a_master_that_names_no_cluster_is_not_asked_though_no_other_is_left() {
    let mut stage = group(false);
    (0..3).for_each(|master| stage.disconnect(master));
    let call = exists(&mut stage);
    for cluster in [None, Some(1.into())] {
        let announce = Announce { cluster, abstains: true, ..announcement(3, false) };
        stage.machine.received(stage.now, ConnectionId(3), FromMaster::Announce(announce));
        stage.collect();
        assert_eq!(asked(&stage), Vec::from_iter(cluster.map(|_| 3)));
    }
    stage.answer(miss());
    assert_eq!(stage.statuses(call), [Miss]);
}

#[test]
fn a_frozen_master_costs_one_short_wait_and_is_used_again_when_it_wakes() {
    let mut stage = group(false);
    let call = exists(&mut stage);
    let frozen = stage.next();
    stage.wait_ms(20);
    assert_eq!(lookup(&stage.sent[0]).asked, 0, "it counts toward the hit rate only once");
    stage.answer(Reply::Found(vec![hit(1, 10, &[5])]));
    assert_eq!(stage.statuses(call), [Hit]);

    exists(&mut stage);
    assert!(matches!(asked(&stage)[..], [1 | 2]));
    stage.answer(miss());
    stage.reply(&frozen, miss());
    exists(&mut stage);
    assert_eq!(asked(&stage), [0]);
}

#[test]
fn slow_masters_are_asked_once_each_and_then_lookups_wait_in_the_client() {
    let mut stage = group(false);
    exists(&mut stage);
    stage.wait_ms(2000);
    let mut masters = asked(&stage);
    masters.sort_unstable();
    assert_eq!(masters, [0, 1, 2]);

    let stale = exists(&mut stage);
    stage.wait_ms(80);
    let fresh = exists(&mut stage);
    assert_eq!(stage.sent.len(), 3);
    stage.answer(miss());
    let sent = stage.sent.split_off(2);
    let terms = Vec::from_iter(sent.iter().map(|sent| (lookup(sent).yields, lookup(sent).wait_ms)));
    assert_eq!(terms, [(false, 5000), (true, 4920)]);
    stage.reply(&sent[0], miss());
    assert!(stage.result(fresh).is_some() && stage.result(stale).is_none());
}

#[test]
fn asking_a_second_master_adds_at_most_a_twentieth() {
    let mut stage = group(false);
    let mut sent = 0;
    for _ in 0..200 {
        // Each is late, but too seldom for that to become the usual round trip.
        for wait_ms in [0, 0, 0, 100] {
            exists(&mut stage);
            stage.wait_ms(wait_ms);
            while !stage.sent.is_empty() {
                stage.answer(miss());
                sent += 1;
            }
        }
    }
    assert!((820..=840).contains(&sent), "{sent}");
}

#[test]
fn a_primary_that_is_always_slow_soon_draws_no_load_to_the_standbys() {
    let mut stage = group(false);
    let standbys_are_asked = |stage: &mut Stage| {
        exists(stage);
        stage.wait_ms(300);
        stage.sent.retain(|sent| matches!(sent.request, Request::Lookup(_)));
        let count = stage.sent.len();
        (0..count).for_each(|_| _ = stage.answer(miss()));
        count > 1
    };
    let rounds: Vec<_> = (0..12).map(|_| standbys_are_asked(&mut stage)).collect();
    assert!(rounds[0] && rounds[7..] == [false; 5], "{rounds:?}");
}

#[test]
fn a_lookup_moves_on_at_once_from_a_master_that_drops_it_or_closes() {
    let mut stage = group(true);
    let call = exists(&mut stage);
    let first = stage.sent[0].master;
    stage.answer(Reply::Overloaded);
    let second = stage.next().master;
    assert_ne!(first, second);
    stage.disconnect(second);
    assert_eq!(asked(&stage), [3 - first - second]);
    stage.answer(miss());
    assert_eq!(stage.statuses(call), [Miss]);
}

#[test]
fn a_primary_with_a_queue_gets_one_put_at_a_time_with_what_is_left_of_its_deadline() {
    let mut stage = Stage::new();
    stage.put(&[1]);
    let first = stage.next();
    stage.reply(&first, Reply::Queued);
    (2..=9).for_each(|size| _ = stage.put(&[size]));
    stage.wait_ms(300);
    assert!(stage.sent.is_empty());
    stage.reply(&first, Reply::Reserved(vec![Reserved::Exists]));
    let Request::Reserve(reserve) = stage.next().request else { panic!() };
    assert_eq!((reserve.objects[0].identity.size, reserve.hold_ms), (9, 4700));
}

#[test]
fn a_put_goes_through_a_standby_unless_that_is_slow() {
    let mut stage = group(true);
    let call = stage.put(&[1]);
    let lost = stage.next();
    assert_ne!(lost.master, 0);
    for standby in [3 - lost.master, lost.master, 3 - lost.master] {
        stage.wait_ms(1000);
        assert_eq!(stage.next().master, standby);
    }
    stage.wait_ms(1000);
    assert_eq!(asked(&stage), [0]);
    stage.reply(&lost, Reply::Reserved(vec![Reserved::Busy]));
    stage.answer(Reply::Reserved(vec![Reserved::Exists]));
    assert_eq!(stage.statuses(call), [Status::Exists]);

    stage.wait_ms(5000);
    stage.put(&[1]);
    assert_eq!(asked(&stage), [lost.master]);
    let queued = stage.sent.pop().unwrap();
    stage.reply(&queued, Reply::Queued);
    stage.wait_ms(1500);
    assert!(asked(&stage).is_empty(), "the primary has it");
}

#[test]
fn a_sole_standby_that_is_often_late_drives_no_put_to_the_primary() {
    let mut stage = group(true);
    let promoted = Announce { leads: Some(Epoch(2)), ticket: Some(ConnectionId(78)), ..announcement(1, true) };
    stage.machine.received(stage.now, ConnectionId(1), FromMaster::Announce(promoted));
    for _ in 0..5 {
        stage.sent.clear();
        let call = stage.put(&[1]);
        stage.wait_ms(2500);
        stage.sent.retain(|sent| matches!(sent.request, Request::Reserve(_)));
        assert_eq!(asked(&stage), [2; 3]);
        let last = stage.sent.pop().unwrap();
        stage.reply(&last, Reply::Reserved(vec![Reserved::Exists]));
        assert_eq!(stage.statuses(call), [Status::Exists]);
    }
}

#[test]
fn a_primary_that_was_replaced_unawares_is_sent_neither_puts_nor_lookups() {
    for seed in 0..20 {
        let mut stage = group_with_seed(true, seed);
        let promoted = Announce { leads: Some(Epoch(2)), ticket: Some(ConnectionId(78)), ..announcement(1, true) };
        stage.machine.received(stage.now, ConnectionId(1), FromMaster::Announce(promoted));
        stage.put(&[1]);
        exists(&mut stage);
        assert!(matches!(asked(&stage)[..], [2, 1 | 2]));
        stage.wait_ms(100);
        exists(&mut stage);
        assert!(!asked(&stage).contains(&0), "not even when the others are late");
    }
}

#[test]
fn standbys_hear_that_a_put_waits_at_once_if_the_primary_is_gone_and_soon_if_it_is_silent() {
    for (is_gone, after_ms) in [(true, 0), (false, 250)] {
        let mut stage = group(true);
        stage.put(&[1]);
        stage.answer(Reply::Reserved(vec![Reserved::Exists]));
        if is_gone {
            stage.disconnect(0);
        }
        stage.wait_ms(100);
        assert!(stage.waits_at.is_empty(), "an idle client says nothing");
        for wait_ms in [after_ms, 500] {
            stage.put(&[1]);
            stage.wait_ms(wait_ms);
            stage.waits_at.sort();
            assert_eq!(stage.waits_at, [1, 2]);
        }
    }
}

#[test]
fn a_late_load_brings_a_crowded_primary_one_hint_and_not_one_for_each_block() {
    let mut stage = group(true);
    stage.get(&[10; 32], true);
    stage.wait_ms(200);
    stage.answer(Reply::Found(vec![hit(1, 10, &[5]); 32]));
    stage.finish_all();
    assert_eq!(stage.sent.iter().filter(|sent| matches!(sent.request, Request::Slow(_))).count(), 1);
}

#[test]
fn puts_that_a_crowded_primary_puts_off_ask_again_a_few_times_a_second_in_all() {
    let mut stage = group(true);
    (0..20).for_each(|_| _ = stage.put(&[1]));
    let mut reserves = 0;
    for _ in 0..3000 {
        for sent in std::mem::take(&mut stage.sent).iter().filter(|sent| matches!(sent.request, Request::Reserve(_))) {
            stage.reply(sent, Reply::Reserved(vec![Reserved::Later]));
            reserves += 1;
        }
        stage.wait_ms(1);
    }
    assert!((25..40).contains(&reserves), "{reserves}");
}

#[test]
fn a_resent_remove_names_the_same_object() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Remove { keys: keys(1) });
    stage.answer(Reply::Removed(Removed::Holds(5.into())));
    stage.next();
    stage.announce(1, 1, Some(2));
    assert_eq!(stage.answer(Reply::Removed(Removed::Done)), Request::Remove { key: 0.into(), object: Some(5.into()) });
    assert_eq!(stage.statuses(call), [Status::Removed]);
}

#[test]
fn a_resent_remove_that_finds_its_object_gone_cannot_tell_who_removed_it() {
    for found in [Removed::Miss, Removed::Holds(6.into())] {
        let mut stage = Stage::new();
        let call = stage.start(Call::Remove { keys: keys(1) });
        stage.answer(Reply::Removed(Removed::Holds(5.into())));
        stage.next();
        stage.announce(1, 1, Some(2));
        stage.answer(Reply::Removed(found));
        assert_eq!(stage.statuses(call), [Status::Unavailable]);
    }
}

#[test]
fn a_refused_credential_fails_calls_until_a_master_accepts_it() {
    let mut stage = Stage::new();
    let refusal = CallError::Credential("expired".into());
    (0..3).for_each(|master| stage.disconnect(master));
    let call = exists(&mut stage);
    stage.machine.turned_away(stage.now, 0, refusal.clone());
    stage.collect();
    assert_eq!(stage.result(call), Some(&Err(refusal.clone())));
    assert_eq!(stage.machine.start(stage.now, Call::Remove { keys: keys(1) }, <_>::default()), Err(refusal));
    stage.announce(3, 0, Some(1));
    exists(&mut stage);
}

#[test]
fn a_call_of_any_size_is_paced_by_the_masters_answers() {
    const KEYS: usize = 300_000;
    for call in [Call::Exists { keys: keys(KEYS), prefix: false }, Call::Remove { keys: keys(KEYS / 4) }] {
        let mut stage = Stage::new();
        let call = stage.start(call);
        while stage.result(call).is_none() {
            let sent = std::mem::take(&mut stage.sent);
            let owed: usize = sent.iter().map(|sent| sent.request.batch_len()).sum();
            assert!((1..100_000).contains(&owed), "{owed}");
            for sent in sent {
                let reply = match &sent.request {
                    Request::Lookup(lookup) => Reply::Found(vec![Found::Miss; lookup.keys.len()]),
                    _ => Reply::Removed(Removed::Miss),
                };
                stage.reply(&sent, reply);
            }
        }
        assert!(stage.statuses(call).iter().all(|status| *status == Miss));
    }
}

fn brief_put(stage: &mut Stage) -> Sent {
    stage.sent.clear();
    let put = Call::Put {
        keys: keys(1),
        skipped: 0,
        beside: None,
        sizes: vec![1],
        prefix: false,
        options: <_>::default(),
        keep: None,
    };
    stage.start_within(put, std::time::Duration::from_millis(500));
    stage.sent.pop().unwrap()
}

#[test]
fn puts_with_short_deadlines_leave_a_standby_that_relays_nothing_and_try_it_ever_more_rarely() {
    let mut stage = group(true);
    let dead = brief_put(&mut stage).master;
    let mut lost = 0;
    for _ in 0..120 {
        stage.wait_ms(1000);
        match brief_put(&mut stage) {
            sent if sent.master == dead => lost += 1,
            sent => stage.reply(&sent, Reply::Reserved(vec![Reserved::Exists])),
        }
    }
    assert!((1..=5).contains(&lost), "{lost}");
}

#[test]
fn a_standby_whose_answer_only_came_after_the_deadline_is_kept() {
    let mut stage = group(true);
    let late = brief_put(&mut stage);
    stage.wait_ms(700);
    stage.reply(&late, Reply::Reserved(vec![Reserved::Exists]));
    stage.wait_ms(700);
    assert_eq!(brief_put(&mut stage).master, late.master);
}

#[test]
fn puts_leave_a_standby_that_is_always_too_slow_for_them_and_try_it_ever_more_rarely() {
    let mut stage = group(true);
    let (mut slow, mut late) = (None, 0);
    for _ in 0..120 {
        let sent = brief_put(&mut stage);
        if *slow.get_or_insert(sent.master) == sent.master {
            late += 1;
            stage.wait_ms(300);
        }
        stage.reply(&sent, Reply::Reserved(vec![Reserved::Exists]));
        stage.wait_ms(1000);
    }
    assert!((4..=8).contains(&late), "{late}");
}

#[test]
fn leaving_a_slow_standby_sends_no_remove_twice() {
    let mut stage = group(true);
    let puts = [(); 3].map(|()| brief_put(&mut stage));
    let first = stage.start(Call::Remove { keys: keys(1) });
    stage.answer(Reply::Removed(Removed::Holds(5.into())));
    let under_way = stage.next();
    stage.wait_ms(300);
    puts.iter().for_each(|put| stage.reply(put, Reply::Reserved(vec![Reserved::Exists])));
    stage.start(Call::Remove { keys: keys(1) });
    assert!(stage.sent.is_empty(), "a stream of removes must not keep it there");
    stage.reply(&under_way, Reply::Removed(Removed::Done));
    assert_eq!(stage.statuses(first), [Status::Removed]);
    assert_ne!(stage.next().master, under_way.master);
}

#[test]
fn no_put_goes_through_a_standby_that_abstains() {
    let mut stage = group(true);
    for master in [1, 2] {
        let announce = Announce { abstains: true, ..announcement(master, true) };
        stage.machine.received(stage.now, ConnectionId(master), FromMaster::Announce(announce));
    }
    assert_eq!(brief_put(&mut stage).master, 0);
}

#[test]
fn a_master_that_holds_lookups_and_then_drops_them_fails_no_call() {
    let mut stage = group(true);
    exists(&mut stage);
    let cut_off = asked(&stage)[0];
    stage.answer(miss());
    for _ in 0..40 {
        let call = exists(&mut stage);
        let mut held = Vec::new();
        for _ in 0..100 {
            for sent in Vec::from_iter(stage.sent.drain(..).filter(|sent| matches!(sent.request, Request::Lookup(_)))) {
                if sent.master == cut_off { held.push(sent) } else { stage.reply(&sent, miss()) }
            }
            stage.wait_ms(10);
        }
        held.iter().for_each(|sent| stage.reply(sent, Reply::Overloaded));
        for sent in Vec::from_iter(stage.sent.drain(..).filter(|sent| matches!(sent.request, Request::Lookup(_)))) {
            assert_ne!(sent.master, cut_off);
            stage.reply(&sent, miss());
        }
        assert_eq!(stage.statuses(call), [Miss]);
        stage.wait_ms(2000);
    }
}

/// Says whether the put had to wait.
fn put_taking(stage: &mut Stage, took_ms: u64) -> bool {
    stage.put(&[1]);
    let is_reserve = |sent: &mut Sent| matches!(sent.request, Request::Reserve(_));
    let rested = !stage.sent.iter_mut().any(is_reserve);
    stage.wait_ms(if rested { 2000 } else { 0 });
    let sent = stage.sent.extract_if(.., is_reserve).next().unwrap();
    stage.wait_ms(took_ms);
    stage.reply(&sent, Reply::Reserved(vec![Reserved::Exists]));
    rested
}

#[test]
fn a_lasting_delay_ends_the_rests_however_busy_the_masters_are_unless_it_then_grows() {
    let mut stage = group(true);
    assert_eq!([1, 200, 200, 200, 200].map(|ms| put_taking(&mut stage, ms)), [false, false, false, true, true]);
    assert_eq!([200; 20].map(|ms| put_taking(&mut stage, ms)), [false; 20]);
    assert_eq!([300, 300, 200].map(|ms| put_taking(&mut stage, ms)), [false, false, true]);
    assert!(put_taking(&mut stage, 200), "it was a queue after all, so all of it counts");
}

#[test]
fn a_path_that_has_grown_longer_brings_rests_only_until_the_primary_says_that_all_is_calm() {
    let mut stage = group(true);
    assert_eq!([1, 200, 200, 200].map(|ms| put_taking(&mut stage, ms)), [false, false, false, true]);
    stage.machine.received(stage.now, ConnectionId(0), FromMaster::Reply(Default::default(), Reply::Calm));
    assert_eq!([200; 4].map(|ms| put_taking(&mut stage, ms)), [false; 4]);
    assert_eq!(
        [400; 3].map(|ms| put_taking(&mut stage, ms)),
        [false, false, true],
        "a queue on top of it still counts"
    );
}

#[test]
fn word_of_a_purge_counts_only_once_its_master_has_named_its_cluster() {
    let mut stage = group(false);
    let (now, purge) = (stage.now, kvkeep_protocol::ExtentGeneration(9));
    let mut purges_on = |master, message| {
        stage.machine.received(now, ConnectionId(master), message);
        stage
            .machine
            .take_effects()
            .into_iter()
            .any(|it| matches!(it, Effect::PurgeLocalCache(_, named) if named == purge))
    };
    let announce = |cluster| FromMaster::Announce(Announce { cluster, ..announcement(3, false) });
    assert!(!purges_on(3, announce(None)) && !purges_on(3, FromMaster::Purged(purge)) && !purges_on(3, announce(None)));
    assert!(purges_on(3, announce(Some(1.into()))));
    assert!(purges_on(3, FromMaster::Purged(purge)));
}
