//! Loads that ask a node while a slow local cache goes on reading (B1806).

use std::ops::Range;

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::{
    data::Refusal,
    objects::{Found, Reply, Stored},
};

use crate::stage::*;

fn run() -> Reply {
    let Found::Hit(first) = hit(1, MIB, &[1]) else { unreachable!() };
    Reply::Found(vec![Found::Hit(Stored { count: 3, ..first })])
}

fn raced() -> (Stage, CallId) {
    let mut stage = Stage::with_local_cache();
    let call = stage.get(&[MIB; 3], true);
    stage.answer(run());
    assert!(stage.running.is_empty());
    stage.machine.local_cache_is_slow(stage.now, call, 0..3);
    stage.collect();
    assert_eq!(stage.running.len(), 1);
    (stage, call)
}

fn answer_locally(stage: &mut Stage, call: CallId, buffers: Range<usize>, loaded: bool) {
    stage.machine.tried_local_cache(stage.now, call, buffers, loaded);
    stage.collect();
}

#[test]
fn the_folder_may_still_finish_first() {
    let (mut stage, call) = raced();
    answer_locally(&mut stage, call, 0..1, true);
    answer_locally(&mut stage, call, 1..3, true);
    assert_eq!((stage.statuses(call), stage.running.len()), (vec![Hit; 3], 0));
}

#[test]
fn the_nodes_one_read_ends_the_load_whatever_the_folder_says_of_a_part() {
    for (block, loaded) in (0..3).flat_map(|block| [(block, false), (block, true)]) {
        let (mut stage, call) = raced();
        answer_locally(&mut stage, call, block..block + 1, loaded);
        stage.end(0, Ok(()));
        assert_eq!(stage.statuses(call), [Hit; 3]);
    }
}

#[test]
fn a_nodes_refusal_leaves_the_load_to_the_folder() {
    for (loaded, status) in [(true, Hit), (false, Unavailable)] {
        let (mut stage, call) = raced();
        stage.end(0, Err(Failure::Refused(Refusal::Overloaded)));
        stage.sent.clear();
        answer_locally(&mut stage, call, 0..3, loaded);
        if !loaded {
            stage.answer(run());
        }
        assert_eq!(stage.statuses(call), [status; 3]);
    }
}

#[test]
fn the_folder_may_give_any_block_while_they_are_looked_up_again() {
    for block in 0..3 {
        let (mut stage, call) = raced();
        stage.end(0, Err(Failure::Broken));
        stage.wait_ms(1);
        answer_locally(&mut stage, call, block..block + 1, true);
        stage.answer(run());
        stage.finish_all();
        assert_eq!(stage.statuses(call), [Hit; 3]);
    }
}

/// B1931.
#[test]
fn the_folders_blocks_count_in_any_order_whether_or_not_the_node_refuses() {
    for refuses in [false, true] {
        let (mut stage, call) = raced();
        answer_locally(&mut stage, call, 2..3, true);
        answer_locally(&mut stage, call, 1..2, true);
        if refuses {
            stage.end(0, Err(Failure::Refused(Refusal::Overloaded)));
        }
        answer_locally(&mut stage, call, 0..1, true);
        assert_eq!(stage.statuses(call), [Hit; 3]);
    }
}

/// B1931.
#[test]
fn the_folders_tail_joins_the_nodes_head() {
    let (mut stage, call) = raced();
    answer_locally(&mut stage, call, 0..1, false);
    answer_locally(&mut stage, call, 1..3, true);
    stage.machine.progressed(stage.now, [(stage.running[0].begin.id, 1)]);
    stage.collect();
    assert_eq!(stage.statuses(call), [Hit; 3]);
}
