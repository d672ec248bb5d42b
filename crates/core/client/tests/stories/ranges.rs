//! A large block is read in ranges, each from whichever source suits it, and is a hit only when all have come.

use std::time::Duration;

use kvkeep_client_core::{Status::*, chunks::Download, *};
use kvkeep_protocol::{
    Address,
    data::{Backlog, ChunkHeader, DataRequest, Refusal},
    objects::{Found, Reply},
};

use crate::stage::*;

/// Four ranges, of which the last is short.
const SIZE: u64 = 7 * MIB + 5;

fn load(stage: &mut Stage, nodes: &[u128]) -> CallId {
    stage.sent.clear();
    let call = stage.get(&[SIZE], true);
    stage.answer(Reply::Found(vec![hit(1, SIZE, nodes)]));
    call
}

/// The first chunk and the end of each read under way.
fn ranges(stage: &Stage) -> Vec<(u32, u32)> {
    stage.running.iter().map(|job| (job.begin.chunks().start, job.begin.chunks().end)).collect()
}

fn sources(stage: &Stage) -> Vec<Address> {
    stage.running.iter().flat_map(|job| job.node.clone()).collect()
}

#[test]
fn a_block_is_a_hit_only_when_every_range_has_come() {
    for is_cancelled in [false, true] {
        let mut stage = Stage::new();
        let call = load(&mut stage, &[1]);
        assert_eq!(ranges(&stage), [(0, 8), (8, 16), (16, 24), (24, 29)]);
        [3, 0, 1].into_iter().for_each(|position| _ = stage.end(position, Ok(())));
        stage.machine.progressed(stage.now, [(stage.running[0].begin.id, 1)]);
        stage.collect();
        assert!(stage.result(call).is_none());
        if is_cancelled {
            stage.machine.cancel(stage.now, call);
            stage.collect();
        }
        stage.finish_all();
        assert_eq!(stage.statuses(call), [if is_cancelled { Unavailable } else { Hit }]);
    }
}

#[test]
fn a_read_of_a_range_takes_only_its_own_chunks_and_each_once() {
    let mut stage = Stage::new();
    load(&mut stage, &[1]);
    let begin = &stage.running[1].begin;
    let (download, blocks) = (Download::of(begin), begin.request.blocks());
    let header = |index| ChunkHeader::new(begin.id, blocks, index, b"body");
    let refused = |header| download.deliver(&header, b"body", |_| panic!("delivered"));
    for index in [0, 7, 16, 28] {
        assert_eq!(refused(header(index)), Err(Failure::Refused(Refusal::Malformed)));
    }
    let of_first_range = ChunkHeader { index: 8, ..header(0) };
    let misplaced = Download::of(begin).deliver(&of_first_range, b"body", |_| panic!("delivered"));
    assert_eq!(misplaced, Err(Failure::Refused(Refusal::Corrupt)));
    for index in (8..16).rev() {
        let is_in_place = |place: kvkeep_protocol::ChunkPlace| place.bytes.start == (index as usize) << 18;
        let outcome =
            download.deliver(&header(index), b"body", |place| is_in_place(place).then_some(()).ok_or(Failure::Broken));
        assert_eq!(outcome, Ok(index == 8));
        assert_eq!(refused(header(index)), Err(Failure::Refused(Refusal::Malformed)));
    }
    assert_eq!(download.whole_blocks(), 0);
}

#[test]
fn copies_share_a_block_and_the_ranges_that_one_has_given_outlast_it() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1, 2]);
    let failing = sources(&stage)[0].clone();
    assert!(sources(&stage).iter().any(|source| *source != failing));
    stage.end(0, Ok(()));
    stage.machine.disconnected(stage.now, &failing, true);
    stage.collect();
    assert!(!sources(&stage).contains(&failing));
    assert_eq!(stage.running.iter().map(|job| job.begin.bytes()).sum::<u64>(), SIZE - 2 * MIB);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit]);
}

#[test]
fn the_rest_of_a_block_is_never_read_from_its_keys_next_value() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.end(0, Ok(()));
    stage.end(0, Err(Failure::Refused(Refusal::Absent)));
    assert!(stage.running.is_empty());
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![hit(2, SIZE, &[2])]));
    assert_eq!(stage.answers(call), [Cause::Replaced.into()]);
}

#[test]
fn a_slow_node_gets_no_more_ranges_and_costs_a_load_none_of_its_time() {
    let (mut stage, size) = (Stage::new(), 40 * MIB);
    let get = Call::Get { keys: keys(1), capacities: vec![size], prefix: true };
    let recompute = Some(Recompute::at((50 * MIB).try_into().unwrap()));
    let call = stage.machine.start_in(stage.now, 0, get, Duration::from_secs(5), recompute).unwrap();
    stage.collect();
    stage.answer(Reply::Found(vec![hit(1, size, &[1, 2])]));
    // Node 1 sends nothing, and node 2 a range in 12 ms.
    while stage.result(call).is_none() {
        stage.trickle_ms(12);
        if let Some(position) = sources(&stage).iter().position(|source| *source == node(2)) {
            stage.end(position, Ok(()));
        }
    }
    assert_eq!(stage.statuses(call), [Hit]);
    assert!(stage.now.0 <= Duration::from_millis(21 * 12), "{:?}", stage.now);
}

#[test]
fn a_node_of_the_last_release_gives_whole_blocks_and_is_asked_for_no_range_for_a_while() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.end(0, Err(Failure::Refused(Refusal::Unsupported)));
    assert_eq!(Vec::from_iter(stage.running.iter().map(|job| job.begin.range)), [None]);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit]);
    for (wait_ms, reads) in [(59_000, 1), (1000, 4)] {
        stage.wait_ms(wait_ms);
        load(&mut stage, &[1]);
        assert_eq!(stage.running.len(), reads);
        stage.finish_all();
    }
}

#[test]
fn a_peer_gives_the_range_that_was_referred_and_the_client_offers_only_the_whole_block() {
    let mut stage = Stage::new();
    stage.machine.serve_peers_at("me:1".into());
    let call = load(&mut stage, &[1]);
    let (referred, backlog) = (stage.running.remove(1), Backlog { micros: 90_000, own_micros: 1000 });
    stage.machine.referred(stage.now, referred.begin.id, backlog, vec![Address::from("peer:1").into()]);
    stage.collect();
    let asked = &stage.running[3].begin;
    assert!(matches!(asked.request, DataRequest::Cached(_)) && asked.range == referred.begin.range);
    let offers = |stage: &Stage| {
        stage.told.iter().filter(|(_, news)| news.holding.iter().any(|it| it.address.as_str() == "me:1")).count()
    };
    (1..4).rev().for_each(|position| _ = stage.end(position, Ok(())));
    assert_eq!(offers(&stage), 0);
    stage.finish_all();
    assert_eq!((stage.statuses(call), offers(&stage)), (vec![Hit], 1));
}

/// B2151.
#[test]
fn the_node_of_every_copy_hears_that_a_worker_holds_a_block() {
    let mut stage = Stage::new();
    stage.machine.serve_peers_at("me:1".into());
    stage.get(&[MIB; 2], false);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1, 2, 3]), Found::Miss]));
    stage.finish_all();
    assert_eq!(Vec::from_iter(stage.told.iter().map(|(to, _)| to.clone())), [1, 2, 3].map(node));
}
