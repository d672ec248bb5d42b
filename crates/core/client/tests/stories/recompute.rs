//! Loads whose callers could recompute a block in 100 ms.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::{
    data::Refusal,
    objects::{Found, Reply},
};

use crate::stage::*;

fn recompute() -> Recompute {
    Recompute::at((10 * MIB).try_into().unwrap())
}

/// Asks for so many blocks, of which the leading ones are found, each on a node of its own.
fn load_as(stage: &mut Stage, recompute: Recompute, asked: usize, found: u128) -> CallId {
    stage.sent.clear();
    let get = Call::Get { keys: keys(asked), capacities: vec![MIB; asked], prefix: true };
    let call = stage.machine.start_against(stage.now, get, Duration::from_secs(60), Some(recompute)).unwrap();
    stage.collect();
    let hits = (0..found).map(|block| hit(block, MIB, &[block]));
    stage.answer(Reply::Found(hits.chain([Found::Miss]).take(asked).collect()));
    call
}

fn load(stage: &mut Stage, blocks: usize) -> CallId {
    load_as(stage, recompute(), blocks, blocks as u128)
}

/// How many milliseconds the call goes on for, and its hits then.
fn wait_out(stage: &mut Stage, call: CallId) -> (u64, usize) {
    let mut waited = 0;
    while stage.result(call).is_none() {
        stage.trickle_ms(1);
        waited += 1;
    }
    (waited, stage.answers(call).iter().filter(|answer| answer.is_hit()).count())
}

#[test]
fn a_load_ends_when_all_that_it_found_is_due() {
    let mut stage = Stage::new();
    let call = load_as(&mut stage, recompute(), 40, 3);
    assert_eq!(wait_out(&mut stage, call), (400, 0));
    assert_eq!(stage.answers(call)[0], Cause::Slow.into());
}

#[test]
fn a_long_head_is_returned_while_it_is_on_time() {
    let mut stage = Stage::new();
    let call = load(&mut stage, 4);
    stage.end(0, Ok(()));
    stage.end(0, Ok(()));
    assert_eq!(wait_out(&mut stage, call), (275, 2));
}

#[test]
fn a_load_that_begins_slowly_may_catch_up() {
    let mut stage = Stage::new();
    let call = load(&mut stage, 8);
    stage.end(0, Ok(()));
    stage.trickle_ms(800);
    stage.finish_all();
    assert_eq!(wait_out(&mut stage, call), (0, 8));
}

#[test]
fn loads_may_not_fall_behind_while_others_have_lately_failed_to_catch_up() {
    let mut stage = Stage::new();
    let with_short_head = |stage: &mut Stage| {
        let call = load(stage, 8);
        stage.end(0, Ok(()));
        wait_out(stage, call)
    };
    assert_eq!([(); 2].map(|()| with_short_head(&mut stage)), [(900, 1), (175, 1)]);
    for _ in 0..4 {
        load(&mut stage, 8);
        stage.finish_all();
    }
    assert_eq!(with_short_head(&mut stage), (900, 1));
}

#[test]
fn a_tail_waits_at_the_client_and_holds_up_no_other_head() {
    let mut stage = Stage::new();
    load(&mut stage, 40);
    let times = |job: &Job| (job.begin.bytes_ahead / 1_000_000, job.begin.time_left_ms);
    assert_eq!(Vec::from_iter(stage.running.iter().map(times)), [(100, 1200), (200, 1300), (300, 1400), (400, 1500)]);
    let short = load(&mut stage, 1);
    assert_eq!((stage.running.len(), stage.running[4].call), (5, short));
}

#[test]
fn a_load_may_not_fall_behind_if_others_leave_it_no_time_to_catch_up() {
    for (others, ends) in [(0, (900, 1)), (20, (175, 1))] {
        let mut stage = Stage::new();
        for _ in 0..50 {
            load(&mut stage, 1);
            stage.trickle_ms(20);
            stage.finish_all();
        }
        let call = load(&mut stage, 8);
        stage.end(0, Ok(()));
        (0..others).for_each(|_| _ = load(&mut stage, 8));
        assert_eq!(wait_out(&mut stage, call), ends);
    }
}

#[test]
fn a_load_whose_first_block_comes_late_goes_on_only_if_it_can_catch_up() {
    for (others, hits) in [(0, 8), (20, 1)] {
        let mut stage = Stage::new();
        for _ in 0..50 {
            load(&mut stage, 1);
            stage.trickle_ms(20);
            stage.finish_all();
        }
        let call = load(&mut stage, 8);
        (0..others).for_each(|_| _ = load(&mut stage, 8));
        stage.trickle_ms(250);
        stage.end(0, Ok(()));
        stage.finish_all();
        assert_eq!(wait_out(&mut stage, call), (0, hits));
    }
}

#[test]
fn a_load_does_not_fall_behind_for_a_node_that_is_quiet() {
    let mut stage = Stage::new();
    let call = load(&mut stage, 12);
    stage.end(0, Ok(()));
    stage.end(0, Ok(()));
    stage.wait_ms(280);
    assert_eq!(wait_out(&mut stage, call), (0, 2));
}

/// Each block has copies on these nodes.
fn load_from(stage: &mut Stage, homes: &[&[u128]]) {
    let get = Call::Get { keys: keys(homes.len()), capacities: vec![MIB; homes.len()], prefix: true };
    stage.machine.start_against(stage.now, get, Duration::from_secs(60), Some(recompute())).unwrap();
    stage.collect();
    stage.answer(Reply::Found(homes.iter().zip(0..).map(|(nodes, block)| hit(block, MIB, nodes)).collect()));
}

#[test]
fn one_node_fills_the_window_only_if_no_other_has_anything_to_send() {
    for (homes, begun) in [([1, 1, 1, 1, 2, 2, 2, 2], [0, 1, 4, 5]), ([1; 8], [0, 1, 2, 3])] {
        let mut stage = Stage::new();
        load_from(&mut stage, &Vec::from_iter(homes.chunks(1)));
        assert_eq!(Vec::from_iter(stage.running.iter().map(|job| job.buffer).take(4)), begun);
    }
}

#[test]
fn a_fast_link_earns_a_wide_window() {
    let mut stage = Stage::new();
    load(&mut stage, 40);
    stage.finish_all();
    load(&mut stage, 60);
    assert_eq!(stage.running.len(), 40);
}

#[test]
fn reads_that_their_nodes_hold_up_leave_the_window() {
    let mut stage = Stage::new();
    load(&mut stage, 40);
    stage.trickle_ms(300);
    assert_eq!(stage.running.len(), 8);
}

#[test]
fn a_refused_load_keeps_its_head() {
    let mut stage = Stage::new();
    let call = load(&mut stage, 4);
    stage.end(2, Err(Failure::Refused(Refusal::Overloaded)));
    assert_eq!(stage.running.len(), 2);
    stage.finish_all();
    assert_eq!(wait_out(&mut stage, call), (0, 2));
}

#[test]
fn a_part_of_a_load_has_the_time_that_is_left_of_the_whole() {
    let mut stage = Stage::new();
    let part = Recompute { spent: Duration::from_millis(250), bytes_before: MIB, bytes_after: 5 * MIB, ..recompute() };
    let call = load_as(&mut stage, part, 2, 2);
    assert_eq!(wait_out(&mut stage, call), (650, 0));
}

#[test]
fn a_node_that_is_behind_with_a_whole_window_holds_up_no_load_from_another() {
    for pass in [Stage::wait_ms, Stage::trickle_ms] {
        let mut stage = Stage::new();
        let fast = Some(Recompute::at((100 * MIB).try_into().unwrap()));
        let begin = |stage: &mut Stage, blocks: usize, home| {
            stage.sent.clear();
            let get = Call::Get { keys: keys(blocks), capacities: vec![MIB; blocks], prefix: true };
            let call = stage.machine.start_against(stage.now, get, Duration::from_secs(60), fast).unwrap();
            stage.collect();
            stage.answer(Reply::Found((0..blocks as u128).map(|block| hit(block, MIB, &[home])).collect()));
            call
        };
        begin(&mut stage, 200, 1);
        for _ in 0..8 {
            pass(&mut stage, 100);
            let call = begin(&mut stage, 1, 9);
            assert_eq!(stage.end(stage.running.len() - 1, Ok(())).call, call);
            assert!(stage.answers(call)[0].is_hit());
        }
    }
}

#[test]
fn a_load_is_due_by_what_it_found_and_not_by_the_size_of_its_buffer() {
    let mut stage = Stage::new();
    let get = Call::Get { keys: keys(2), capacities: vec![64 * MIB; 2], prefix: false };
    let call = stage.machine.start_against(stage.now, get, Duration::from_secs(60), Some(recompute())).unwrap();
    stage.collect();
    stage.answer(Reply::Found(vec![Found::Miss, hit(1, MIB, &[1])]));
    assert_eq!(wait_out(&mut stage, call), (200, 0));
}

#[test]
fn a_load_of_unknown_size_waits_for_its_lookup_only_while_it_could_catch_up() {
    for locate in [Call::Locate { key: keys(1)[0] }, Call::LocatePrefix { keys: keys(3), stream: None }] {
        let mut stage = Stage::new();
        let call = stage.machine.start_against(stage.now, locate, Duration::from_secs(60), Some(recompute())).unwrap();
        stage.wait_ms(499);
        assert!(stage.result(call).is_none());
        stage.wait_ms(1);
        assert!(stage.result(call).is_some());
    }
}

/// B1807.
#[test]
fn no_read_is_due_after_its_load_has_ended_however_large_the_buffers_before_it() {
    let mut stage = Stage::new();
    let get = Call::Get { keys: keys(2), capacities: vec![64 * MIB; 2], prefix: false };
    stage.machine.start_against(stage.now, get, Duration::from_secs(60), Some(recompute())).unwrap();
    stage.collect();
    stage.answer(Reply::Found(vec![hit(0, MIB, &[1]), hit(1, MIB, &[1])]));
    assert!(Duration::from_nanos(stage.running[1].begin.bytes_ahead) <= Duration::from_millis(300));
}

/// B1803.
#[test]
fn a_lookup_may_take_until_a_load_of_the_expected_size_is_due() {
    let (prefix, lone) = (Call::LocatePrefix { keys: keys(30), stream: None }, Call::Sizes { keys: keys(1) });
    for (locate, bytes_after, ends_ms) in [(&prefix, 0, 3100), (&prefix, 20 * MIB, 2100), (&lone, 0, 500)] {
        let mut stage = Stage::new();
        load(&mut stage, 1);
        stage.finish_all();
        let expected = Some(Recompute { bytes_after, ..recompute() });
        let call = stage.machine.start_against(stage.now, locate.clone(), Duration::from_secs(60), expected).unwrap();
        stage.wait_ms(ends_ms - 1);
        assert!(stage.result(call).is_none());
        stage.wait_ms(1);
        assert!(stage.result(call).is_some());
    }
}

/// B1930.
#[test]
fn a_long_prefixs_second_lookup_follows_a_slow_first() {
    let (mut stage, batch) = (Stage::new(), kvkeep_protocol::limits::max_lookup_keys(true));
    let locate = Call::LocatePrefix { keys: keys(batch + 1), stream: None };
    let call = stage.machine.start_against(stage.now, locate, Duration::from_secs(60), Some(recompute())).unwrap();
    stage.collect();
    stage.wait_ms(300);
    let first = stage.next();
    stage.sent.clear();
    stage.reply(&first, Reply::Found((0..batch as u128).map(|block| hit(block, MIB, &[1])).collect()));
    stage.answer(Reply::Found(vec![hit(u128::MAX, MIB, &[1])]));
    assert!(matches!(stage.result(call), Some(Ok(Outcome::Identified(all))) if all.iter().flatten().count() > batch));
}

/// B1931.
#[test]
fn a_slow_node_makes_no_load_hopeless_that_the_folder_is_still_reading() {
    let mut stage = Stage::with_local_cache();
    let call = load(&mut stage, 8);
    stage.machine.local_cache_is_slow(stage.now, call, 0..8);
    stage.collect();
    stage.trickle_ms(500);
    for buffers in [0..1, 1..8] {
        stage.machine.tried_local_cache(stage.now, call, buffers, true);
        stage.collect();
    }
    assert_eq!(wait_out(&mut stage, call), (0, 8));
}
