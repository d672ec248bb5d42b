//! Loads among other clients' loads: when a timeout sets a pace, and when a load ends early.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::{data::Backlog, objects::Reply};

use crate::stage::*;

/// Each block is on node 1.
fn load(stage: &mut Stage, sizes: &[u64], timeout_ms: u64, mib_a_second: Option<u64>) -> CallId {
    stage.sent.clear();
    let get = Call::Get { keys: keys(sizes.len()), capacities: sizes.to_vec(), prefix: true };
    let rate = mib_a_second.map(|rate| Recompute::at((rate * MIB).try_into().unwrap()));
    let call = stage.machine.start_against(stage.now, get, Duration::from_millis(timeout_ms), rate).unwrap();
    stage.collect();
    stage.answer(Reply::Found(sizes.iter().zip(0..).map(|(&size, block)| hit(block, size, &[1])).collect()));
    call
}

/// The client loads 4 MiB in 40 ms. Its node says that it has so much to send, of which the client's own is 40 ms.
fn after_a_backlog_of(milliseconds: u32) -> Stage {
    let mut stage = Stage::new();
    load(&mut stage, &[MIB; 4], 5000, None);
    let backlog = Backlog { micros: milliseconds * 1000, own_micros: 10_000 };
    stage.machine.queued(stage.now, stage.running[3].begin.id, backlog);
    stage.trickle_ms(40);
    stage.finish_all();
    stage
}

/// Ends the oldest read at this period. Gives the milliseconds that the call took, and its hits.
fn serve(stage: &mut Stage, call: CallId, period_ms: u64) -> (u64, usize) {
    let mut waited = 0;
    while stage.result(call).is_none() {
        stage.trickle_ms(1);
        waited += 1;
        if waited % period_ms == 0 && !stage.running.is_empty() {
            stage.end(0, Ok(()));
        }
    }
    (waited, stage.answers(call).iter().filter(|answer| answer.is_hit()).count())
}

#[test]
fn in_a_crowd_a_load_that_will_miss_its_timeout_ends_early_and_leaves_its_tail_unread() {
    let mut stage = after_a_backlog_of(300);
    let call = load(&mut stage, &[MIB; 40], 2100, None);
    assert_eq!(stage.running.len(), 4);
    let (took, hits) = serve(&mut stage, call, 140);
    assert!(took < 500 && hits > 0, "{took} {hits}");
}

#[test]
fn in_a_crowd_a_load_that_can_meet_its_timeout_is_whole() {
    for (timeout_ms, period_ms) in [(2100, 45), (10_000, 140)] {
        let mut stage = after_a_backlog_of(300);
        let call = load(&mut stage, &[MIB; 40], timeout_ms, None);
        assert_eq!(serve(&mut stage, call, period_ms), (40 * period_ms, 40));
    }
}

#[test]
fn a_load_has_all_of_its_timeout_unless_others_are_in_its_way() {
    // The backlog was the client's own, or is long past, or the load is too long for its timeout even on idle links.
    for (backlog_ms, pause_ms, blocks) in [(40, 0, 40), (300, 11_000, 40), (300, 0, 400)] {
        let mut stage = after_a_backlog_of(backlog_ms);
        stage.wait_ms(pause_ms);
        let call = load(&mut stage, &vec![MIB; blocks], 2100, None);
        assert_eq!(serve(&mut stage, call, 130), (2100, 16));
    }
}

#[test]
fn in_a_crowd_a_load_still_waits_out_a_pause_of_its_node() {
    let mut stage = after_a_backlog_of(300);
    let call = load(&mut stage, &[MIB; 40], 2100, None);
    assert!(stage.running.iter().all(|job| job.begin.time_left_ms == 2100));
    stage.end(0, Ok(()));
    stage.wait_ms(600);
    assert_eq!(serve(&mut stage, call, 10), (390, 40));
}

#[test]
fn in_a_crowd_a_streaming_load_keeps_the_pace_of_its_timeout_over_all_of_its_reads() {
    let (mut stage, stream) = (after_a_backlog_of(300), Stream::default());
    let locate = Call::LocatePrefix { keys: keys(20), stream: Some(stream.clone()) };
    stage.sent.clear();
    let call = stage.start_within(locate, Duration::from_millis(2100));
    stage.answer(Reply::Found((0..20).map(|block| hit(block, MIB, &[1])).collect()));
    let Some(Ok(Outcome::Identified(found))) = stage.result(call).cloned() else { panic!() };
    stage.wait_ms(100);
    let locations = found[10..12].iter().flatten().cloned().collect();
    let read = Call::ReadPrefix { locations, capacities: vec![MIB; 2], stream: Some((stream, 10)) };
    stage.start_within(read, Duration::from_secs(2));
    assert_eq!(Vec::from_iter(stage.running.iter().map(|job| job.begin.bytes_ahead / 1_000_000)), [1000, 1100]);
}

#[test]
fn in_a_crowd_a_large_block_that_cannot_come_in_time_is_given_up_before_it_is_due() {
    for (backlog_ms, is_early) in [(300, true), (40, false)] {
        let mut stage = after_a_backlog_of(backlog_ms);
        let call = load(&mut stage, &[40 * MIB], 5000, Some(20));
        let (took, hits) = serve(&mut stage, call, 300);
        assert!(hits == 0 && if is_early { took < 1000 } else { took == 2100 }, "{took} {hits}");
    }
}
