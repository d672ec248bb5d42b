//! How long a prefix waits for a block that is being saved. Calls time out after 5 s.

use std::time::Duration;

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::objects::{Found, Reply, Request};

use crate::stage::*;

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
    for (timeout_ms, answered, within_ms) in [(5000, true, 51), (5000, false, 51), (20, true, 11)] {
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
fn a_quarantined_key_after_a_miss_in_a_batch_is_no_put() {
    let mut stage = Stage::new();
    let call = stage.get(&[SIZE; 2], false);
    stage.answer(Reply::Found(vec![Found::Miss, Found::Later]));
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![hit(1, SIZE, &[1])]));
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Miss, Hit]);
}
