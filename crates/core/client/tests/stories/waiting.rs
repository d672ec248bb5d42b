//! How long a prefix waits: for a block that is being saved, and for a node that lags. Calls time out after 5 s.

use std::time::Duration;

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::objects::{Found, Reply, Request};

use crate::stage::*;

/// One piece.
const SIZE: u64 = MIB / 2;

fn then_expected(head: &[Found]) -> Reply {
    Reply::Found([head, &Found::EXPECTED].concat())
}

#[test]
fn a_prefix_loads_its_head_while_it_waits_for_a_put() {
    let mut stage = Stage::new();
    let call = stage.get(&[SIZE; 3], true);
    stage.answer(then_expected(&[hit(1, SIZE, &[1])]));
    assert_eq!(stage.end(0, Ok(())).buffer, 0);
    stage.wait_ms(10);
    let asked = stage.answer(Reply::Found(vec![hit(2, SIZE, &[1]), Found::Miss]));
    assert!(matches!(asked, Request::Lookup(lookup) if lookup.keys == keys(3)[1..] && !lookup.probe));
    stage.wait_ms(100);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit, Hit, Miss]);
}

#[test]
fn a_put_that_never_ends_is_a_miss_in_good_time() {
    for (timeout_ms, answered, within_ms) in [(5000, true, 76), (5000, false, 76), (20, true, 11)] {
        let mut stage = Stage::new();
        let get = Call::Get { keys: keys(2), capacities: vec![SIZE; 2], prefix: true };
        let call = stage.machine.start(stage.now, get, Duration::from_millis(timeout_ms)).unwrap();
        stage.collect();
        stage.answer(then_expected(&[]));
        for _ in 0..within_ms {
            if answered && !stage.sent.is_empty() {
                stage.answer(then_expected(&[]));
            }
            stage.wait_ms(1);
        }
        assert_eq!(stage.statuses(call), [Miss, Miss]);
    }
}

#[test]
fn waits_become_rare_while_they_fail_and_return_when_they_pay() {
    let mut stage = Stage::new();
    let mut waits_in = |loads: usize, then: Found| {
        let waits = |_: &usize| {
            let call = stage.get(&[SIZE], true);
            stage.answer(then_expected(&[]));
            if stage.result(call).is_some() {
                return false;
            }
            stage.wait_ms(10);
            stage.answer(Reply::Found(vec![then.clone()]));
            stage.finish_all();
            true
        };
        (0..loads).filter(waits).count()
    };
    waits_in(100, Found::Miss);
    assert_eq!(waits_in(640, Found::Miss), 10);
    waits_in(100, hit(1, SIZE, &[1]));
    assert_eq!(waits_in(100, hit(1, SIZE, &[1])), 100);
}

#[test]
fn a_quarantined_key_after_a_miss_in_a_batch_is_no_put() {
    let mut stage = Stage::new();
    let call = stage.get(&[SIZE; 2], false);
    stage.answer(Reply::Found(vec![Found::Miss, Found::Later]));
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![hit(1, SIZE, &[1])]));
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Miss, Hit]);
}

/// Starts a load of a block from node 2 and then one from these nodes, and ends the first after `head_ms`.
fn load(stage: &mut Stage, prefix: bool, head_ms: u64, nodes: &[u128]) -> CallId {
    stage.sent.clear();
    let call = stage.get(&[SIZE; 2], prefix);
    stage.answer(Reply::Found(vec![hit(1, SIZE, &[2]), hit(2, SIZE, nodes)]));
    stage.trickle_ms(head_ms);
    stage.end(stage.running.iter().position(|job| job.call == call).unwrap(), Ok(()));
    call
}

/// Node 1 has just been given up.
fn lagging() -> Stage {
    let mut stage = Stage::new();
    let call = load(&mut stage, true, 1, &[1]);
    stage.wait_ms(300);
    assert_eq!(stage.result(call), None, "a pause is not yet a fault");
    stage.wait_ms(80);
    assert_eq!(stage.answers(call), [Answer::hit(SIZE), Cause::Slow.into()]);
    stage
}

#[test]
fn once_a_node_lags_prefixes_leave_it_on_time_and_report_it() {
    let mut stage = lagging();
    let call = load(&mut stage, true, 1, &[1]);
    stage.wait_ms(85);
    assert_eq!(stage.statuses(call), [Hit, Unavailable]);
    assert!(stage.sent.iter().any(|sent| matches!(sent.request, Request::Slow(_))));
}

#[test]
fn a_lagging_node_is_still_tried_and_is_soon_forgiven() {
    let mut stage = lagging();
    for _ in 0..8 {
        let call = load(&mut stage, true, 1, &[1]);
        stage.finish_all();
        assert_eq!(stage.statuses(call), [Hit, Hit]);
    }
    let call = load(&mut stage, true, 1, &[1]);
    stage.wait_ms(100);
    assert_eq!(stage.result(call), None);
}

#[test]
fn short_waits_never_add_up_to_a_lag_and_do_not_renew_one() {
    let mut stage = lagging();
    let is_hit = |_| {
        let call = load(&mut stage, true, 1, &[1]);
        stage.wait_ms(200);
        stage.finish_all();
        stage.statuses(call) == [Hit, Hit]
    };
    let hits: Vec<_> = (0..100).map(is_hit).collect();
    assert!(!hits[0] && hits[25..].iter().all(|hit| *hit), "{hits:?}");
}

#[test]
fn a_distant_cluster_is_given_time_to_connect() {
    let mut stage = lagging();
    stage.sent.clear();
    let call = stage.get(&[SIZE], true);
    let lookup = stage.next();
    stage.wait_ms(80);
    stage.reply(&lookup, Reply::Found(vec![hit(1, SIZE, &[1])]));
    stage.wait_ms(4 * 80);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit]);
}

#[test]
fn a_plain_get_and_a_block_with_a_sound_copy_go_on_waiting() {
    for (prefix, nodes) in [(false, &[1][..]), (true, &[1, 3])] {
        let mut stage = lagging();
        let call = load(&mut stage, prefix, 1, nodes);
        stage.wait_ms(200);
        assert_eq!(stage.result(call), None);
    }
}

#[test]
fn a_slow_node_lags_only_beside_a_fast_one() {
    for (head_ms, is_left) in [(1, true), (300, false)] {
        let mut stage = Stage::new();
        let call = load(&mut stage, true, head_ms, &[1]);
        stage.trickle_ms(2000);
        assert_eq!(stage.result(call).is_some(), is_left);
    }
}

#[test]
fn the_clients_own_disk_makes_no_node_look_slow() {
    let mut stage = Stage::new();
    stage.machine.set_own_disk(Some(2.into()));
    let call = load(&mut stage, true, 1, &[1]);
    stage.trickle_ms(2000);
    assert_eq!(stage.result(call), None);
}

#[test]
fn a_client_that_is_itself_short_of_cpu_blames_nobody() {
    let mut stage = Stage::new();
    let call = load(&mut stage, true, 1, &[1]);
    for _ in 0..100 {
        stage.now = stage.now + Duration::from_millis(30);
        stage.machine.tick(stage.now);
        stage.collect();
    }
    assert_eq!(stage.result(call), None);
}
