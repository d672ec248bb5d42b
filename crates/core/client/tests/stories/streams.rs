//! Loads that make one lookup, and are then given their buffers a few at a time.

use std::{ops::Range, time::Duration};

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::{
    ConnectionId, Epoch, ExtentGeneration, Time,
    control::FromMaster,
    data::Refusal,
    objects::{Found, Reply, Request},
};

use crate::stage::*;

struct Open {
    stream: Stream,
    locations: Vec<Location>,
    began: Time,
    recompute: Option<Recompute>,
}

/// Each block is on a node of its own.
fn open(stage: &mut Stage, blocks: usize) -> Open {
    let stream = Stream::default();
    let call = stage.start(Call::LocatePrefix { keys: keys(blocks), stream: Some(stream.clone()) });
    stage.answer(Reply::Found((0..blocks as u128).map(|block| hit(block, MIB, &[block])).collect()));
    let Some(Ok(Outcome::Identified(found))) = stage.result(call).cloned() else { panic!() };
    Open { stream, locations: found.into_iter().map(Result::unwrap).collect(), began: stage.now, recompute: None }
}

fn read(stage: &mut Stage, open: &Open, blocks: Range<usize>) -> CallId {
    let [bytes_before, bytes_after] = [blocks.start, open.locations.len() - blocks.end].map(|count| count as u64 * MIB);
    let recompute =
        open.recompute.map(|it| Recompute { spent: stage.now - open.began, bytes_before, bytes_after, ..it });
    let (capacities, stream) = (vec![MIB; blocks.len()], Some((open.stream.clone(), blocks.start)));
    let call = Call::ReadPrefix { locations: open.locations[blocks].to_vec(), capacities, stream };
    let call = stage.machine.start_in(stage.now, 0, call, Duration::from_secs(60), recompute).unwrap();
    stage.collect();
    call
}

fn lookups(stage: &Stage) -> usize {
    stage.sent.iter().filter(|sent| matches!(sent.request, Request::Lookup(_))).count()
}

#[test]
fn twenty_batches_take_one_lookup_however_long_they_take_in_all() {
    let mut stage = Stage::new();
    let open = open(&mut stage, 40);
    for batch in 0..20 {
        let call = read(&mut stage, &open, 2 * batch..2 * batch + 2);
        stage.trickle_ms(if batch == 5 { 1500 } else { 50 });
        stage.finish_all();
        assert_eq!(stage.statuses(call), [Hit; 2]);
        stage.wait_ms(100);
    }
    assert_eq!(lookups(&stage), 0);
}

/// K8.
#[test]
fn a_load_that_was_held_or_whose_client_knows_of_a_removal_asks_the_masters_again() {
    let meanwhile: [fn(&mut Stage); 3] = [
        |stage| stage.wait_ms(1000),
        |stage| {
            let call = stage.start(Call::Remove { keys: keys(1) });
            stage.machine.cancel(stage.now, call);
        },
        |stage| {
            let purge = FromMaster::Purged(ExtentGeneration::new(Epoch(1), 9));
            stage.machine.received(stage.now, ConnectionId(0), purge);
        },
    ];
    for happen in meanwhile {
        let mut stage = Stage::new();
        let open = open(&mut stage, 2);
        happen(&mut stage);
        stage.collect();
        stage.sent.clear();
        for (block, now_holds, status) in [(0, hit(0, MIB, &[0]), Hit), (1, Found::Miss, Miss)] {
            let call = read(&mut stage, &open, block..block + 1);
            assert!(stage.running.is_empty());
            stage.answer(Reply::Found(vec![now_holds]));
            stage.finish_all();
            assert_eq!(stage.statuses(call), [status]);
        }
    }
}

#[test]
fn another_client_does_not_go_by_a_loads_lookup() {
    let (mut stage, mut other) = (Stage::new(), Stage::with_seed(8));
    read(&mut other, &open(&mut stage, 1), 0..1);
    assert_eq!((other.running.len(), lookups(&other)), (0, 1));
}

#[test]
fn a_gap_ends_the_reads_behind_it_and_spares_those_before() {
    let mut stage = Stage::new();
    let open = open(&mut stage, 8);
    let calls = [0..2, 2..4, 4..6].map(|blocks| read(&mut stage, &open, blocks));
    stage.end(3, Err(Failure::Refused(Refusal::Overloaded)));
    let later = read(&mut stage, &open, 6..8);
    assert_eq!([calls[2], later].map(|call| stage.answers(call).to_vec()), [[Cause::Ended.into(); 2]; 2]);
    assert_eq!(stage.running.len(), 3);
    stage.finish_all();
    assert_eq!([calls[0], calls[1]].map(|call| stage.statuses(call)), [[Hit, Hit], [Hit, Unavailable]]);
}

#[test]
fn closing_a_load_ends_its_reads_and_refuses_more() {
    let mut stage = Stage::new();
    let open = open(&mut stage, 4);
    let call = read(&mut stage, &open, 0..2);
    stage.end(0, Ok(()));
    stage.machine.close_stream(stage.now, &open.stream);
    let later = read(&mut stage, &open, 2..4);
    assert_eq!([call, later].map(|call| stage.statuses(call)), [[Hit, Unavailable], [Unavailable; 2]]);
    assert!(stage.running.is_empty());
}

#[test]
fn a_head_that_ends_with_a_batch_is_returned_on_time_with_all_the_later_batches() {
    let mut stage = Stage::new();
    let recompute = Some(Recompute::at((10 * MIB).try_into().unwrap()));
    let open = Open { recompute, ..open(&mut stage, 4) };
    let calls = [0..2, 2..3, 3..4].map(|blocks| read(&mut stage, &open, blocks));
    (0..2).for_each(|_| _ = stage.end(0, Ok(())));
    stage.wait_ms(274);
    assert_eq!(calls.map(|call| stage.result(call).is_some()), [true, false, false]);
    stage.wait_ms(1);
    assert_eq!(calls.map(|call| stage.statuses(call)[0]), [Hit, Unavailable, Unavailable]);
}

#[test]
fn each_moment_of_a_load_counts_once_toward_what_its_first_missing_block_waits_for() {
    let mut stage = Stage::new();
    let call = stage.get(&[MIB; 2], true);
    stage.wait_ms(3);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1]), hit(2, MIB, &[2])]));
    for (queued, flowing) in [(10, 20), (40, 80)] {
        stage.trickle_ms(queued);
        stage.machine.flowing(stage.now, stage.running[0].begin.id);
        stage.trickle_ms(flowing);
        stage.end(0, Ok(()));
    }
    assert_eq!(stage.statuses(call), [Hit; 2]);
    assert_eq!(Wait::ALL.map(|wait| stage.waits[wait].as_millis()), [3, 0, 0, 50, 100, 0, 0]);
}
