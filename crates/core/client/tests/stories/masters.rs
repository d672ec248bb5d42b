//! Only the primary or a true majority decides a lookup, and resending a request is safe.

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
fn group() -> Stage {
    let mut stage = Stage::new();
    let masters: Vec<Address> = (0..3).map(|master| format!("master{master}:1").as_str().into()).collect();
    for (master, sender) in (0..).zip(masters.clone()) {
        let leads = (master == 0).then_some(Epoch(1));
        let announce = Announce { cluster: None, leads, sender, masters: masters.clone() };
        stage.machine.received(stage.now, ConnectionId(master), FromMaster::Announce(announce));
    }
    stage
}

fn status(master: u64) -> RaftStatus {
    RaftStatus { master, term: 1, leads: master == 0, applied: 9, membership: 1, voters: vec![vec![0, 1, 2]].into() }
}

/// Answers the oldest request on this connection.
fn answer(stage: &mut Stage, connection: u64, status: RaftStatus, found: Option<Found>) {
    let sent = stage.sent.remove(stage.sent.iter().position(|sent| sent.master == connection).unwrap());
    stage.reply(&sent, Reply::View(View { status, found: found.map(|found| vec![found]) }));
}

/// The connection and the number of keys of each request that waits.
fn asked(stage: &Stage) -> Vec<(u64, usize)> {
    stage.sent.iter().map(|sent| (sent.master, sent.request.batch_len())).collect()
}

#[test]
fn the_primary_and_one_witness_answer_in_one_round_trip() {
    let mut stage = group();
    let call = exists(&mut stage);
    assert_eq!(asked(&stage), [(0, 1), (1, 0), (2, 0)]);
    answer(&mut stage, 0, status(0), Some(Found::Miss));
    assert_eq!(stage.result(call), None);
    answer(&mut stage, 2, status(2), None);
    assert_eq!(stage.statuses(call), [Miss]);

    let late = stage.next();
    let call = exists(&mut stage);
    assert_eq!(asked(&stage), [(0, 1), (2, 0)]);
    answer(&mut stage, 0, status(0), Some(Found::Miss));
    stage.reply(&late, Reply::View(View { status: status(1), found: None }));
    assert_eq!(stage.result(call), None, "a witness vouches only for lookups that began before it was asked");
}

#[test]
fn a_witness_that_is_in_another_term_or_is_no_voter_bears_nothing_out() {
    let joint = RaftStatus { voters: vec![vec![0, 1, 2], vec![0, 2]].into(), ..status(0) };
    let (later, recovering) = (RaftStatus { term: 2, ..status(1) }, RaftStatus { term: 0, ..status(1) });
    for (primary, witness) in [(status(0), later), (status(0), recovering), (status(0), status(7)), (joint, status(1))]
    {
        let mut stage = group();
        let call = exists(&mut stage);
        answer(&mut stage, 0, primary, Some(Found::Miss));
        answer(&mut stage, 1, witness, None);
        assert_eq!(stage.result(call), None);
    }
}

#[test]
fn concurrent_lookups_share_a_witness() {
    let mut stage = group();
    let calls: Vec<_> = (0..10).map(|_| exists(&mut stage)).collect();
    answer(&mut stage, 0, status(0), Some(Found::Miss));
    answer(&mut stage, 1, status(1), None);
    stage.sent.drain(..stage.sent.len() - 7);
    assert_eq!(asked(&stage), [[(0, 1); 6].as_slice(), &[(1, 0)]].concat());
    (0..6).for_each(|_| answer(&mut stage, 0, status(0), Some(Found::Miss)));
    answer(&mut stage, 1, status(1), None);
    calls[4..].iter().for_each(|&call| assert_eq!(stage.statuses(call), [Miss]));
}

#[test]
fn the_newest_of_a_majority_answers_for_a_frozen_primary() {
    for newer in [1, 2] {
        let mut stage = group();
        let call = stage.start(Call::Locate { key: 0.into() });
        stage.sent.clear();
        stage.wait_ms(20);
        assert_eq!(asked(&stage), [(1, 1), (2, 1)]);
        // One standby has yet to hear that the copy moved.
        for master in [1, 2] {
            assert_eq!(stage.result(call), None);
            let (applied, node) = if master == newer { (12, 5) } else { (9, 4) };
            answer(&mut stage, master, RaftStatus { applied, ..status(master) }, Some(hit(1, 10, &[node])));
        }
        assert!(matches!(stage.result(call), Some(Ok(Outcome::Located(at))) if at.copies[0].namespace == 5.into()));

        let call = exists(&mut stage);
        assert_eq!(asked(&stage), [(0, 1), (1, 1), (2, 1)], "the next lookup does not wait for the primary");
        [1, 2].into_iter().for_each(|master| answer(&mut stage, master, status(master), Some(hit(1, 10, &[5]))));
        assert_eq!(stage.statuses(call), [Hit]);
    }
}

#[test]
fn standbys_that_are_no_majority_decide_nothing() {
    let miss = || Some(Found::Miss);
    // Unsure of the key, in another membership, and the first again under another address.
    for (second, found) in [(status(2), None), (RaftStatus { membership: 2, ..status(2) }, miss()), (status(1), miss())]
    {
        let mut stage = group();
        stage.disconnect(0);
        let call = exists(&mut stage);
        answer(&mut stage, 1, status(1), miss());
        answer(&mut stage, 2, second, found);
        assert_eq!(stage.result(call), None);
    }
}

#[test]
fn slow_masters_are_asked_once_each() {
    let mut stage = group();
    exists(&mut stage);
    stage.wait_ms(2000);
    assert_eq!(asked(&stage), [(0, 1), (1, 0), (2, 0), (1, 1), (2, 1)]);
}

#[test]
fn a_primary_that_is_always_slow_soon_draws_no_load_to_the_standbys() {
    let mut stage = group();
    let standbys_get_keys = |stage: &mut Stage| {
        exists(stage);
        stage.wait_ms(300);
        let got_keys = asked(stage).contains(&(1, 1));
        answer(stage, 0, status(0), Some(Found::Miss));
        answer(stage, 1, status(1), None);
        stage.sent.clear();
        got_keys
    };
    let rounds: Vec<_> = (0..12).map(|_| standbys_get_keys(&mut stage)).collect();
    assert!(rounds[0] && rounds[7..] == [false; 5], "{rounds:?}");
}

#[test]
fn a_new_primary_gets_the_lookup_at_once() {
    let mut stage = group();
    let call = exists(&mut stage);
    stage.sent.clear();
    stage.announce(2, 2, Some(2));
    answer(&mut stage, 2, RaftStatus { term: 2, leads: true, ..status(2) }, Some(Found::Miss));
    answer(&mut stage, 1, RaftStatus { term: 2, ..status(1) }, None);
    assert_eq!(stage.statuses(call), [Miss]);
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
fn a_refused_credential_fails_calls_until_a_master_accepts_it() {
    let mut stage = Stage::new();
    let refusal = CallError::Credential("expired".into());
    (0..3).for_each(|master| stage.disconnect(master));
    let call = exists(&mut stage);
    stage.machine.turned_away(stage.now, refusal.clone());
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
