//! Reads that a busy node refers to peers.

use std::time::Duration;

use kvkeep_client_core::*;
use kvkeep_protocol::{
    Address,
    data::{Backlog, DataRequest, Holder, HolderNews, Refusal},
    objects::{Found, Reply, Stored},
};

use crate::stage::*;

const ABSENT: Failure = Failure::Refused(Refusal::Absent);

fn peer(number: u32) -> Address {
    format!("peer{number}:1").as_str().into()
}

fn news(holding: &[u32], gone: &[u32]) -> (Address, HolderNews) {
    let holder =
        |&number: &u32| Holder { address: peer(number), rack: if number == 0 { rack(NEAR) } else { <_>::default() } };
    let (holding, gone) = (holding.iter().map(holder).collect(), gone.iter().copied().map(peer).collect());
    (node(1), HolderNews { object: 7.into(), first: 0, count: 1, holding, gone })
}

/// Begins a get of one object, which node 1 refers to these peers.
fn referred(stage: &mut Stage, peers: &[u32]) -> CallId {
    stage.sent.clear();
    let call = stage.get(&[MIB], false);
    stage.answer(Reply::Found(vec![hit(7, MIB, &[1])]));
    refer_first_read(stage, peers);
    call
}

fn refer_first_read(stage: &mut Stage, peers: &[u32]) {
    let job = stage.running.remove(0);
    assert!(job.begin.may_refer);
    let backlog = Backlog { micros: 20_000, own_micros: 1000 };
    stage.machine.referred(
        stage.now,
        job.begin.id,
        backlog,
        peers.iter().map(|&number| Holder { address: peer(number), rack: rack(number.into()) }).collect(),
    );
    stage.collect();
}

/// Whom the only read under way asks.
#[track_caller]
fn asked(stage: &Stage) -> Address {
    let [job] = &stage.running[..] else { panic!("{:?}", stage.running) };
    let address = job.node.clone().unwrap();
    assert_eq!(matches!(job.begin.request, DataRequest::Cached(_)), address != node(1));
    assert!(!job.begin.may_refer, "a read is referred only once");
    address
}

#[test]
fn peers_are_asked_in_turn_and_the_node_hears_which_had_the_object() {
    let mut stage = Stage::new();
    stage.machine.serve_peers_at(peer(0));
    let call = referred(&mut stage, &[0, 1, 2]);
    assert_eq!(asked(&stage), peer(1));
    stage.end(0, Err(ABSENT));
    assert_eq!(asked(&stage), peer(2));
    stage.end(0, Ok(()));
    assert_eq!(stage.statuses(call), [Status::Hit]);
    assert_eq!(stage.told, [news(&[2], &[1])]);
}

#[test]
fn the_blocks_that_a_peer_has_sent_are_kept_if_it_breaks_and_at_the_deadline() {
    let (mut stage, Found::Hit(stored)) = (Stage::new(), hit(7, MIB / 8, &[1])) else { unreachable!() };
    let call = stage.get(&[MIB / 8; 10], true);
    stage.answer(Reply::Found(vec![Found::Hit(Stored { first: 5, count: 10, ..stored })]));
    let (read, backlog) = (stage.running.remove(0).begin.id, Backlog { micros: 20_000, own_micros: 1000 });
    stage.machine.referred(stage.now, read, backlog, vec![peer(1).into(), peer(2).into()]);
    stage.collect();
    for (next, buffer) in [(peer(2), 3), (node(1), 6)] {
        stage.machine.progressed(stage.now, [(stage.running[0].begin.id, 3)]);
        stage.end(0, Err(Failure::Broken));
        let (job, blocks) = (&stage.running[0], stage.running[0].begin.request.blocks());
        assert_eq!((asked(&stage), job.buffer, usize::from(blocks.first)), (next, buffer, 5 + buffer));
        assert_eq!(blocks.keys[..], keys(10)[buffer..]);
    }
    stage.trickle_ms(5000);
    assert_eq!(stage.statuses(call), [&[Status::Hit; 6][..], &[Status::Unavailable; 4]].concat());
}

#[test]
fn a_reader_offers_what_it_got_from_a_peer_only_if_peers_were_busy() {
    let mut stage = Stage::new();
    stage.machine.serve_peers_at(peer(0));
    referred(&mut stage, &[1, 2]);
    stage.end(0, Err(Failure::Refused(Refusal::Overloaded)));
    stage.end(0, Ok(()));
    assert_eq!(stage.told, [news(&[2, 0], &[])]);
}

#[test]
fn no_failure_of_a_peer_is_a_miss_or_reaches_the_masters() {
    let refusals = [Refusal::Absent, Refusal::Corrupt, Refusal::Overloaded, Refusal::Malformed];
    for failure in refusals.map(Failure::Refused).into_iter().map(Some).chain([None]) {
        let mut stage = Stage::new();
        let call = referred(&mut stage, &[1]);
        match failure {
            Some(failure) => drop(stage.end(0, Err(failure))),
            None => stage.machine.disconnected(stage.now, &peer(1), false),
        }
        stage.wait_ms(1);
        stage.collect();
        assert_eq!(asked(&stage), node(1));
        stage.end(0, Ok(()));
        assert_eq!(stage.statuses(call), [Status::Hit]);
        stage.wait_ms(1500);
        assert!(stage.sent.is_empty(), "{:?}", stage.sent);
    }
}

#[test]
fn a_silent_peer_costs_one_short_wait_and_is_passed_over_until_it_answers_a_ping() {
    let mut stage = Stage::new();
    referred(&mut stage, &[1, 2]);
    stage.wait_ms(150);
    assert_eq!(asked(&stage), node(1), "the next peer may be silent too");
    assert_eq!(stage.told, [news(&[], &[1])]);
    stage.finish_all();

    for pings in [0, 1, 1, 2] {
        referred(&mut stage, &[1]);
        assert_eq!(asked(&stage), node(1));
        assert_eq!(stage.pinged.len(), pings);
        stage.finish_all();
        stage.wait_ms(1000);
    }
    stage.machine.heard(&peer(1), Sign::Pong);
    referred(&mut stage, &[1]);
    assert_eq!(asked(&stage), peer(1));
}

#[test]
fn a_peer_that_trickles_is_left_and_passed_over() {
    let mut stage = Stage::new();
    referred(&mut stage, &[1]);
    stage.trickle_ms(200);
    assert_eq!(asked(&stage), node(1));
    stage.finish_all();
    referred(&mut stage, &[1, 2]);
    assert_eq!(asked(&stage), peer(2));
}

#[test]
fn a_firewall_between_all_workers_costs_only_a_few_waits() {
    let mut stage = Stage::new();
    let mut waits = 0;
    for number in 1..100 {
        referred(&mut stage, &[number]);
        if asked(&stage) != node(1) {
            waits += 1;
            stage.wait_ms(150);
        }
        stage.finish_all();
    }
    assert_eq!(waits, 3);

    stage.machine.heard(&peer(99), Sign::Pong);
    referred(&mut stage, &[100]);
    assert_eq!(asked(&stage), peer(100));
}

#[test]
fn a_read_leaves_a_peer_whose_queue_is_longer_than_the_nodes() {
    let mut stage = Stage::new();
    referred(&mut stage, &[1]);
    for (micros, expected) in [(15_000, peer(1)), (50_000, node(1))] {
        stage.machine.queued(stage.now, stage.running[0].begin.id, Backlog { micros, own_micros: 1000 });
        stage.collect();
        assert_eq!(asked(&stage), expected);
    }
    assert!(stage.told.is_empty());
}

#[test]
fn one_peer_that_holds_a_whole_prefix_gets_only_a_share_of_it() {
    let mut stage = Stage::new();
    stage.get(&[MIB; 64], true);
    stage.answer(Reply::Found((0..64).map(|block| hit(block, MIB, &[block % 4])).collect()));
    for job in std::mem::take(&mut stage.running) {
        stage.machine.referred(stage.now, job.begin.id, Backlog { micros: 0, own_micros: 0 }, vec![peer(1).into()]);
        stage.collect();
    }
    let at_peer = stage.running.iter().filter(|job| job.node == Some(peer(1))).count();
    assert_eq!(stage.running.len(), 64);
    assert!((13..=24).contains(&at_peer), "{at_peer}");
}

#[test]
fn a_read_with_no_new_lookup_and_a_call_with_little_time_are_not_referred() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Locate { key: keys(1)[0] });
    stage.answer(Reply::Found(vec![hit(7, MIB, &[1])]));
    let Some(Ok(Outcome::Located(location))) = stage.result(call).cloned() else { panic!("it was found") };
    stage.start(Call::Read { location, capacity: MIB, ends_a_get: true });
    assert_eq!(asked(&stage), node(1));
    stage.finish_all();

    stage.start_within(Call::Get { keys: keys(1), capacities: vec![MIB], prefix: false }, Duration::from_millis(100));
    stage.answer(Reply::Found(vec![hit(7, MIB, &[1])]));
    assert_eq!(asked(&stage), node(1));
}

#[test]
fn a_session_with_a_peer_is_closed_once_it_goes_unused() {
    let mut stage = Stage::new();
    for number in [1, 2] {
        referred(&mut stage, &[number]);
        stage.finish_all();
        stage.wait_ms(11_000);
    }
    assert_eq!(stage.disconnected, [peer(1)]);
}

const LONG_QUEUE: Backlog = Backlog { micros: 200_000, own_micros: 1000 };

#[test]
fn a_peer_in_the_readers_rack_is_asked_first_unless_it_is_busier() {
    let (mut stage, near) = (Stage::new(), NEAR as u32);
    referred(&mut stage, &[1, near]);
    assert_eq!(asked(&stage), peer(near));
    stage.machine.queued(stage.now, stage.running[0].begin.id, LONG_QUEUE);
    stage.collect();
    stage.end(0, Ok(()));
    referred(&mut stage, &[1, near]);
    assert_eq!(asked(&stage), peer(1));
}

#[test]
fn a_copy_in_the_readers_rack_is_read_unless_it_is_busier() {
    let mut stage = Stage::new();
    let begin = |stage: &mut Stage| {
        stage.sent.clear();
        stage.get(&[MIB], false);
        stage.answer(Reply::Found(vec![hit(7, MIB, &[1, NEAR, 2])]));
        stage.running[0].node.clone().unwrap()
    };
    for _ in 0..20 {
        assert_eq!(begin(&mut stage), node(NEAR));
        stage.end(0, Ok(()));
    }
    begin(&mut stage);
    stage.machine.queued(stage.now, stage.running[0].begin.id, LONG_QUEUE);
    stage.collect();
    stage.end(0, Ok(()));
    assert_ne!(begin(&mut stage), node(NEAR));
}

/// Begins a load of so many blocks from node 1, each of which takes 10 ms to recompute.
fn paced(stage: &mut Stage, blocks: usize) -> CallId {
    stage.sent.clear();
    let get = Call::Get { keys: keys(blocks), capacities: vec![MIB; blocks], prefix: true };
    let recompute = Some(Recompute::at((100 * MIB).try_into().unwrap()));
    let call = stage.machine.start_against(stage.now, get, Duration::from_secs(60), recompute).unwrap();
    stage.collect();
    stage.answer(Reply::Found((0..blocks as u128).map(|block| hit(7 + block, MIB, &[1])).collect()));
    call
}

#[test]
fn a_load_that_is_soon_due_uses_a_peer_and_keeps_half_of_its_time_for_the_node() {
    for (waited_ms, source) in [(54, peer(1)), (56, node(1))] {
        let mut stage = Stage::new();
        let call = paced(&mut stage, 1);
        refer_first_read(&mut stage, &[1]);
        stage.trickle_ms(waited_ms);
        assert_eq!(asked(&stage), source);
        stage.finish_all();
        assert!(stage.answers(call)[0].is_hit());
    }
}

#[test]
fn a_peer_that_a_load_ran_out_at_is_passed_over_and_its_node_hears() {
    let mut stage = Stage::new();
    let call = paced(&mut stage, 30);
    (0..20).for_each(|_| _ = stage.end(0, Ok(())));
    stage.trickle_ms(99);
    refer_first_read(&mut stage, &[1]);
    stage.wait_ms(177);
    assert_eq!(stage.answers(call).iter().filter(|answer| answer.is_hit()).count(), 20);
    assert_eq!(Vec::from_iter(stage.told.iter().flat_map(|(_, news)| news.gone.clone())), [peer(1)]);
    referred(&mut stage, &[1]);
    assert_eq!(asked(&stage), node(1));
}

#[test]
fn blocks_that_the_named_peers_have_evicted_are_worth_keeping_for_the_next_reader() {
    let busy = Failure::Refused(Refusal::Overloaded);
    for (failures, is_reused) in [([ABSENT, ABSENT], true), ([ABSENT, busy], false), ([Failure::Broken; 2], false)] {
        let mut stage = Stage::new();
        referred(&mut stage, &[1, 2]);
        assert!(failures.into_iter().all(|failure| !stage.end(0, Err(failure)).is_reused));
        assert_eq!((asked(&stage), stage.running[0].is_reused), (node(1), is_reused));
    }
}
