//! A client with `renew_ttl` tells the primary what it has used, and holds up no load for that.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::objects::*;

use crate::stage::*;

fn renewing() -> Stage {
    let mut stage = Stage::new();
    stage.machine.renew_ttls();
    stage
}

/// Loads two blocks of three.
fn load(stage: &mut Stage) {
    let call = stage.get(&[100; 3], true);
    let at = stage.sent.iter().position(|sent| matches!(sent.request, Request::Lookup(_))).unwrap();
    let lookup = stage.sent.remove(at);
    stage.reply(&lookup, Reply::Found(vec![hit(1, 100, &[1]), hit(2, 100, &[1]), Found::Miss]));
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Status::Hit, Status::Hit, Status::Miss]);
}

fn take_renewals(stage: &mut Stage) -> Vec<(Sent, Renew)> {
    let renewal = |sent: Sent| if let Request::Renew(it) = sent.request.clone() { Some((sent, it)) } else { None };
    stage.sent.extract_if(.., |sent| matches!(sent.request, Request::Renew(_))).filter_map(renewal).collect()
}

#[test]
fn a_loads_renewal_follows_the_primary_until_it_is_answered_or_too_old() {
    let mut plain = Stage::new();
    load(&mut plain);
    assert!(take_renewals(&mut plain).is_empty());

    let mut stage = renewing();
    load(&mut stage);
    let used = Renew { keys: vec![(keys(2)[0], true), (keys(2)[1], false)], is_exact: false };
    for master in 0..2 {
        let [(sent, renewal)] = &take_renewals(&mut stage)[..] else { panic!("one renewal") };
        assert_eq!((sent.master, renewal), (master, &used));
        if master == 1 {
            stage.idle_ms(5001);
        }
        stage.disconnect(master);
        stage.announce(master + 1, master + 1, Some(master as u32 + 2));
    }
    assert!(take_renewals(&mut stage).is_empty());
}

#[test]
fn loads_share_a_renewal_and_closing_sends_it() {
    let mut stage = renewing();
    (0..5).for_each(|_| load(&mut stage));
    let [(first, _)] = &take_renewals(&mut stage)[..] else { panic!("one renewal") };
    stage.reply(first, Reply::Renewed);
    assert_eq!(take_renewals(&mut stage).len(), 1);
    load(&mut stage);
    stage.machine.cancel_all(stage.now);
    stage.collect();
    assert_eq!(take_renewals(&mut stage).len(), 2);
}

#[test]
fn a_keep_waits_for_its_renewal_and_goes_on_if_the_masters_have_none() {
    for reply in [Reply::Renewed, Reply::Unsupported("unknown".into())] {
        let mut stage = renewing();
        let (options, keep) = (PutOptions::default(), Some(Duration::from_secs(60)));
        let put = Call::Put { keys: keys(3), skipped: 0, beside: None, sizes: vec![100], prefix: true, options, keep };
        let call = stage.start(put);
        let Request::Reserve(reserve) = stage.answer(Reply::Reserved(vec![Reserved::Exists])) else { panic!() };
        assert!(reserve.is_renewable && stage.sent.len() == 1);
        let used = Renew { keys: vec![(keys(3)[1], true), (keys(3)[2], false)], is_exact: true };
        assert_eq!(stage.answer(reply.clone()), Request::Renew(used));
        stage.answer(Reply::Kept(vec![(Kept::Yes, 3)]));
        assert_eq!(stage.statuses(call), [Status::Exists]);
        load(&mut stage);
        assert_eq!(take_renewals(&mut stage).len(), usize::from(reply == Reply::Renewed));
    }
}
