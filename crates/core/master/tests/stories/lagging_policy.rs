//! The eviction policy runs on another thread, which may lag by any amount.

use kvkeep_master::Config;
use kvkeep_protocol::{Few, data::Grant, objects::*};

use crate::stage::*;

const LIMIT: u128 = 320;

/// At the record limit, with room on the disk, and every turn of the policy waiting from now on.
fn at_the_limit() -> Stage {
    let mut stage = Stage::new(0, |config: &mut Config| {
        config.max_records = LIMIT as u64;
        config.least_policy_turn = 0;
    });
    stage.add_disk(0.into(), 1 << 30, 1 << 20);
    (0..LIMIT).for_each(|key| _ = stage.put(key));
    stage.slow_policy = Some(Vec::new());
    stage
}

fn granted(reply: Option<Reply>) -> Few<Grant> {
    let Some(Reply::Reserved(mut answers)) = reply else { panic!("{reply:?}") };
    let Some(Reserved::Granted(grants)) = answers.pop() else { panic!("no grant") };
    grants
}

#[test]
fn puts_go_on_without_it_until_the_records_are_a_sixteenth_over_the_limit() {
    let mut stage = at_the_limit();
    let over = LIMIT + LIMIT / 16;
    (LIMIT..over).for_each(|key| _ = stage.put(key));
    assert_eq!(stage.hits(0..over), over as usize);

    let reserve = stage.wanted(over, SMALL);
    let waiting = stage.post(CLIENT, Request::Reserve(reserve.clone()));
    stage.settle();
    assert!(stage.reply(waiting).is_none());
    stage.end_policy_turn();
    assert!(stage.reply(waiting).is_none(), "until the victims have gone");
    stage.end_policy_turn();
    let grants = granted(stage.reply(waiting));
    assert_eq!(stage.commit(CLIENT, &reserve, &grants), Some(Committed::Saved));
    (0..2).for_each(|_| stage.end_policy_turn());
    assert_eq!(stage.hits(0..over + 1), LIMIT as usize);
}

#[test]
fn a_put_that_has_waited_a_round_for_it_is_told_to_ask_again() {
    let mut stage = at_the_limit();
    (LIMIT..LIMIT + LIMIT / 16).for_each(|key| _ = stage.put(key));
    let reserve = stage.wanted(2 * LIMIT, SMALL);
    let waiting = stage.post(CLIENT, Request::Reserve(reserve));
    stage.pass_ms(60);
    assert_eq!(stage.reply(waiting), Some(Reply::Reserved(vec![Reserved::Later])));
}

#[test]
fn a_victim_that_went_meanwhile_is_not_mistaken_for_the_record_in_its_slot() {
    let mut stage = at_the_limit();
    // The first put's turn leaves with an order for one victim, which can only be one of the old records.
    stage.put(LIMIT);
    for key in 0..LIMIT {
        let Found::Hit(stored) = stage.find(key) else { panic!("nothing has been evicted") };
        stage.post(CLIENT, Request::Remove { key: key.into(), object: Some(stored.object) });
    }
    stage.settle();
    (LIMIT + 1..=2 * LIMIT).for_each(|key| _ = stage.put(key));
    stage.end_policy_turn();
    assert_eq!(stage.hits(LIMIT..2 * LIMIT + 1), LIMIT as usize + 1);
}

#[test]
fn orders_do_not_pile_up_while_it_and_the_log_lag_and_a_restart_keeps_the_count() {
    const PUTS: u128 = 15;
    let mut stage = at_the_limit();
    stage.hold_log = true;
    for key in LIMIT..LIMIT + PUTS {
        let reserve = stage.wanted(key, SMALL);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &reserve) else { panic!() };
        stage.commit(CLIENT, &reserve, &grants);
        // The commit is applied, and the drops that follow it wait in the log.
        stage.hold_log = false;
        stage.turn();
        stage.hold_log = true;
        if key % 4 == 0 {
            stage.end_policy_turn();
        }
    }
    (0..10).for_each(|_| stage.end_policy_turn());
    stage.hold_log = false;
    stage.end_policy_turn();
    assert_eq!(stage.hits(0..LIMIT), (LIMIT - PUTS) as usize);

    stage.slow_policy = None;
    stage.master.snapshot_now();
    stage.settle();
    stage.restart();
    assert_eq!(stage.master.status().totals.evicted, PUTS as u64);
}
