//! Nodes that are busy, dead or out of reach, and a client with more calls than its link can carry.

use kvkeep_client_core::{Status::*, *};
use kvkeep_protocol::{
    data::{Backlog, Refusal},
    objects::{Committed, Found, Reply, Request, Reserved, Stored},
};

use crate::stage::*;

const OVERLOADED: Failure = Failure::Refused(Refusal::Overloaded);

fn load(stage: &mut Stage, nodes: &[u128]) -> CallId {
    stage.sent.clear();
    let call = stage.get(&[MIB], true);
    stage.answer(Reply::Found(vec![hit(1, MIB, nodes)]));
    call
}

fn unreachable_lists(stage: &Stage) -> Vec<usize> {
    let lists = stage
        .sent
        .iter()
        .filter_map(|sent| if let Request::Unreachable(disks) = &sent.request { Some(disks.len()) } else { None });
    lists.collect()
}

#[test]
fn a_busy_node_is_waited_for_until_the_deadline() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.trickle_ms(4999);
    assert!(stage.result(call).is_none() && stage.sent.is_empty());
    stage.trickle_ms(1);
    assert_eq!(stage.answers(call), [Cause::Slow.into()]);
}

#[test]
fn a_refused_load_tries_another_copy_or_ends_at_once_and_the_primary_hears() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1, 2]);
    assert_ne!(stage.end(0, Err(OVERLOADED)).node, stage.end(0, Err(OVERLOADED)).node);
    assert_eq!(stage.answers(call), [Cause::from(OVERLOADED).into()]);
    assert_eq!(stage.sent.iter().filter(|sent| matches!(sent.request, Request::Slow(_))).count(), 2);
}

#[test]
fn a_silent_session_is_replaced_once_and_then_the_node_is_reported_until_it_is_heard() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.wait_ms(905);
    assert_eq!((&stage.disconnected[..], &stage.pinged[..]), (&[node(1)][..], &[node(1), node(1)][..]));
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
    stage.wait_ms(210);
    assert_eq!(stage.answers(call), [Cause::Unreachable.into()]);
    stage.wait_ms(2000);
    assert_eq!((unreachable_lists(&stage), stage.pinged.len()), (vec![1; 3], 4));

    let call = load(&mut stage, &[1]);
    stage.wait_ms(210);
    assert_eq!(stage.statuses(call), [Unavailable]);
    stage.sent.clear();
    stage.machine.heard(&node(1), Sign::Pong);
    stage.wait_ms(5000);
    assert_eq!((unreachable_lists(&stage), stage.machine.wake_at()), (vec![0], None));
}

#[test]
fn a_node_that_moves_nothing_is_waited_for_while_it_answers_pings() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    for _ in 0..8 {
        stage.idle_ms(500);
        stage.machine.heard(&node(1), Sign::Pong);
    }
    assert!(stage.result(call).is_none() && stage.disconnected.is_empty());
    assert_eq!(stage.pinged.len(), 4);
}

#[test]
fn a_node_that_is_alive_but_answers_no_ping_is_reported_however_many_sessions_open() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.idle_ms(1150);
    assert_eq!(stage.disconnected, [node(1)]);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
    stage.idle_ms(250);
    assert_eq!(stage.answers(call), [Cause::Unreachable.into()]);
    for _ in 0..5 {
        stage.machine.heard(&node(1), Sign::Bytes);
        stage.wait_ms(1000);
    }
    assert_eq!((unreachable_lists(&stage), stage.disconnected.len()), (vec![1; 6], 6));
}

#[test]
fn a_client_that_can_reach_no_node_tries_a_few_at_a_time_and_all_in_turn() {
    let mut stage = Stage::new();
    for number in 0..40 {
        load(&mut stage, &[number]);
        stage.machine.disconnected(stage.now, &node(number), false);
        stage.machine.cancel_all(stage.now);
        stage.collect();
    }
    stage.wait_ms(500);
    assert_eq!(stage.pinged.len(), 8);
    stage.wait_ms(4000);
    assert_eq!((stage.pinged.len(), std::collections::BTreeSet::from_iter(&stage.pinged).len()), (40, 40));
}

#[test]
fn a_client_that_was_itself_paused_blames_nobody() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1]);
    stage.now = stage.now + std::time::Duration::from_secs(3);
    stage.wait_ms(1);
    assert!(stage.result(call).is_none() && stage.disconnected.is_empty());
}

#[test]
fn loads_learn_to_avoid_a_slow_copy() {
    let mut stage = Stage::new();
    load(&mut stage, &[1]);
    stage.trickle_ms(400);
    stage.finish_all();
    for _ in 0..20 {
        load(&mut stage, &[1, 2]);
        assert_eq!(stage.end(0, Ok(())).node, Some(node(2)));
    }
}

/// The node of the only read says that it would be done in so many milliseconds, 10 of them the read's own.
fn queue(stage: &mut Stage, milliseconds: u32) -> kvkeep_protocol::Address {
    let job = stage.running[0].clone();
    stage.machine.queued(stage.now, job.begin.id, Backlog { micros: milliseconds * 1000, own_micros: 10_000 });
    stage.collect();
    assert_eq!(stage.running.len(), 1);
    job.node.unwrap()
}

#[test]
fn a_queued_read_finds_the_shortest_queue_and_later_reads_start_there() {
    let mut stage = Stage::new();
    let call = load(&mut stage, &[1, 2, 3]);
    let asked = [300, 100, 200, 100].map(|milliseconds| queue(&mut stage, milliseconds));
    assert!(asked[0] != asked[1] && asked[1] != asked[2] && asked[2] != asked[0]);
    assert_eq!((&asked[3], &stage.end(0, Ok(())).node.unwrap()), (&asked[1], &asked[1]));
    assert_eq!(stage.statuses(call), [Hit]);
    load(&mut stage, &[1, 2, 3]);
    assert_eq!(stage.end(0, Ok(())).node.unwrap(), asked[1]);
}

#[test]
fn a_read_stays_in_a_short_queue_and_never_moves_for_ever() {
    let mut stage = Stage::new();
    load(&mut stage, &[1, 2]);
    assert_eq!(queue(&mut stage, 20), queue(&mut stage, 20));
    let asked = [100, 200, 400, 800, 1600].map(|milliseconds| queue(&mut stage, milliseconds));
    assert!(asked[2] == asked[3] && asked[3] == asked[4]);
}

#[test]
fn a_fast_node_earns_more_lanes_and_a_slow_link_keeps_one() {
    let mut stage = Stage::new();
    stage.machine.read_in_ranges_of(200);
    let mut width_after = |milliseconds| {
        for _ in 0..20 {
            stage.sent.clear();
            stage.get(&[50 * MIB], true);
            stage.answer(Reply::Found(vec![hit(1, 50 * MIB, &[1])]));
            stage.trickle_ms(milliseconds);
            stage.finish_all();
        }
        stage.width
    };
    assert_eq!([400, 12, 400].map(&mut width_after), [1, 11, 1]);
}

#[test]
fn a_read_does_not_keep_moving_between_two_busy_copies() {
    let mut stage = Stage::new();
    load(&mut stage, &[1, 2]);
    stage.trickle_ms(4000);
    assert!(stage.running[0].begin.id.0 <= 7, "{:?}", stage.running);
}

#[test]
fn calls_take_turns_and_one_that_has_waited_too_long_is_refused() {
    let mut stage = Stage::new();
    let calls: Vec<_> = (0..18).map(|_| load(&mut stage, &[1])).collect();
    assert_eq!(stage.running.len(), 16);
    stage.end(0, Ok(()));
    assert_eq!(stage.running[15].call, calls[16]);
    stage.trickle_ms(4000);
    let fresh = load(&mut stage, &[1]);
    stage.end(0, Ok(()));
    assert_eq!((stage.statuses(calls[17]), stage.running[15].call), (vec![Unavailable], fresh));
}

#[test]
fn short_loads_pass_long_ones_that_have_every_turn_and_are_due_before_their_tails() {
    let mut stage = Stage::new();
    let mut long = || {
        let call = stage.get(&[MIB; 128], true);
        stage.answer(Reply::Found((0..128).map(|block| hit(block, MIB, &[1])).collect()));
        call
    };
    let waiting = (0..17).map(|_| long()).last().unwrap();
    assert_eq!(stage.running[127].begin.bytes_ahead, 8 * 127 * MIB, "at a gigabit, the tail is not yet due");
    let short = [(); 17].map(|()| load(&mut stage, &[1]));
    assert_eq!(Vec::from_iter(stage.running[16 * 128..].iter().map(|job| job.call)), short[..16]);
    (0..128).for_each(|_| _ = stage.end(0, Ok(())));
    assert_eq!(stage.running.last().unwrap().call, waiting, "the short ones have taken no turn from it");
}

#[test]
fn frozen_nodes_do_not_keep_every_turn() {
    let mut stage = Stage::new();
    (0..16).for_each(|number| _ = load(&mut stage, &[number % 3]));
    let call = load(&mut stage, &[9]);
    stage.wait_ms(200);
    assert_eq!(stage.running.last().unwrap().call, call);
}

#[test]
fn loads_wait_for_no_save_and_small_objects_for_nothing() {
    let mut stage = Stage::new();
    for _ in 0..17 {
        stage.put(&[MIB]);
        stage.answer(Reply::Reserved(vec![granted(1, &[1])]));
    }
    assert_eq!(stage.running.len(), 16);
    (0..16).for_each(|_| _ = load(&mut stage, &[1]));
    stage.get(&[100], false);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1])]));
    assert_eq!(stage.running.len(), 33);
}

#[test]
fn a_block_that_two_nodes_have_no_time_for_is_declined_with_those_behind_it() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Put {
        keys: keys(3),
        skipped: 0,
        beside: None,
        sizes: vec![MIB; 3],
        prefix: true,
        options: <_>::default(),
        keep: None,
    });
    stage.answer(Reply::Reserved(vec![Reserved::Exists, granted(1, &[1]), granted(1, &[1])]));
    stage.end(0, Err(OVERLOADED));
    stage.sent.clear();
    stage.wait_ms(1);
    assert!(
        matches!(stage.answer(Reply::Reserved(vec![granted(1, &[2])])), Request::Reserve(it) if it.avoid == [1.into()])
    );
    stage.end(1, Err(OVERLOADED));
    assert_eq!(stage.statuses(call), [Exists, Declined, Declined]);
    assert_eq!(stage.sent.iter().filter(|sent| matches!(sent.request, Request::Abort(_))).count(), 2);
}

#[test]
fn a_written_block_is_not_stored_behind_one_that_is_then_declined() {
    for by_primary in [false, true] {
        let mut stage = Stage::new();
        let call = stage.start(Call::Put {
            keys: keys(3),
            skipped: 0,
            beside: None,
            sizes: vec![MIB; 3],
            prefix: true,
            options: <_>::default(),
            keep: None,
        });
        stage.answer(Reply::Reserved(vec![granted(1, &[1]); 3]));
        stage.end(2, Ok(()));
        stage.end(0, Ok(()));
        stage.trickle_ms(100);
        let commit = stage.answer(Reply::Committed(vec![Committed::Saved]));
        assert!(matches!(commit, Request::Commit(head) if head.len() == 1));
        stage.end(0, Err(OVERLOADED));
        assert!(matches!(stage.next().request, Request::Abort(_)));
        stage.wait_ms(1);
        stage.answer(Reply::Reserved(vec![if by_primary { Reserved::Declined } else { granted(1, &[2]) }]));
        if !by_primary {
            stage.end(0, Err(OVERLOADED));
        }
        assert_eq!(stage.statuses(call), [Saved, Declined, Declined]);
        assert!(!stage.sent.iter().any(|sent| matches!(sent.request, Request::Commit(_))));
    }
}

#[test]
fn a_block_starts_over_though_those_that_wait_for_it_fill_the_window() {
    let mut stage = Stage::new();
    let sizes = vec![MIB, 600 * MIB];
    let call = stage.start(Call::Put {
        keys: keys(2),
        skipped: 0,
        beside: None,
        sizes,
        prefix: true,
        options: <_>::default(),
        keep: None,
    });
    stage.answer(Reply::Reserved(vec![granted(1, &[1]), granted(1, &[2])]));
    stage.end(1, Ok(()));
    stage.end(0, Err(OVERLOADED));
    stage.sent.clear();
    stage.wait_ms(1);
    stage.answer(Reply::Reserved(vec![granted(1, &[2])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved; 2]));
    assert_eq!(stage.statuses(call), [Saved, Saved]);
}

#[test]
fn a_block_that_waited_for_room_while_later_ones_were_stored_is_not_given_up() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Put {
        keys: keys(2),
        skipped: 0,
        beside: None,
        sizes: vec![MIB; 2],
        prefix: true,
        options: <_>::default(),
        keep: None,
    });
    stage.answer(Reply::Reserved(vec![Reserved::Later, granted(1, &[1])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    for node in 1..=3 {
        stage.wait_ms(32);
        stage.answer(Reply::Reserved(vec![granted(1, &[node])]));
        stage.end(0, Err(OVERLOADED));
        stage.sent.clear();
    }
    stage.wait_ms(32);
    stage.answer(Reply::Reserved(vec![granted(1, &[1])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    assert_eq!(stage.statuses(call), [Saved, Saved]);
}

#[test]
fn a_block_that_later_ones_have_passed_is_declined_if_its_parent_was_evicted() {
    let mut stage = Stage::new();
    let (sizes, options) = (vec![MIB; 2], <_>::default());
    let call =
        stage.start(Call::Put { keys: keys(3), skipped: 0, beside: None, sizes, prefix: true, options, keep: None });
    stage.answer(Reply::Reserved(vec![granted(1, &[1]), granted(2, &[1])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Gone; 2]));
    stage.wait_ms(32);
    let asked = stage.answer(Reply::Reserved(vec![Reserved::ParentEvicted; 2]));
    assert!(matches!(asked, Request::Reserve(reserve) if reserve.names_gaps));
    assert_eq!(stage.statuses(call), [Declined; 2]);
}

#[test]
fn no_block_is_saved_behind_one_that_it_passed_and_whose_parent_was_evicted() {
    let mut stage = Stage::new();
    let (sizes, options) = (vec![MIB; 2], <_>::default());
    let call =
        stage.start(Call::Put { keys: keys(3), skipped: 0, beside: None, sizes, prefix: true, options, keep: None });
    stage.answer(Reply::Reserved(vec![Reserved::Later, granted(1, &[1])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    stage.wait_ms(32);
    stage.answer(Reply::Reserved(vec![Reserved::ParentEvicted]));
    assert_eq!(stage.statuses(call), [Declined, Unavailable]);
}

#[test]
fn a_block_that_later_ones_have_passed_asks_again_if_the_primary_declines_it() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Put {
        keys: keys(3),
        skipped: 0,
        beside: None,
        sizes: vec![MIB; 3],
        prefix: true,
        options: <_>::default(),
        keep: None,
    });
    stage.answer(Reply::Reserved(vec![Reserved::Later, granted(1, &[1]), Reserved::Later]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    stage.wait_ms(32);
    stage.answer(Reply::Reserved(vec![Reserved::Declined; 2]));
    stage.wait_ms(32);
    stage.answer(Reply::Reserved(vec![granted(1, &[1])]));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    assert_eq!(stage.statuses(call), [Saved, Saved, Declined]);
}

#[test]
fn the_primary_hears_once_of_all_that_a_chain_left_unsaved() {
    let put = || Call::Put {
        keys: keys(3),
        skipped: 0,
        beside: None,
        sizes: vec![MIB; 3],
        prefix: true,
        options: <_>::default(),
        keep: None,
    };
    let unsaved = |stage: &Stage| {
        let hints = stage.sent.iter().filter_map(|sent| match &sent.request {
            Request::Unsaved(blocks) => Some(Vec::from_iter(blocks.iter().map(|block| block.identity.key))),
            _ => None,
        });
        Vec::from_iter(hints)
    };
    let mut stage = Stage::new();
    let call = stage.start(put());
    stage.answer(Reply::Reserved(vec![Reserved::Exists, granted(1, &[1]), granted(1, &[1])]));
    for node in [2, 3] {
        stage.end(0, Err(OVERLOADED));
        stage.sent.clear();
        stage.wait_ms(2);
        // The second block is given up while the third waits for its new grant, which is then of no use.
        if node == 3 {
            stage.end(0, Err(OVERLOADED));
        }
        stage.answer(Reply::Reserved(vec![granted(1, &[node])]));
    }
    assert_eq!(stage.statuses(call), [Exists, Declined, Declined]);
    assert_eq!(unsaved(&stage), [&keys(3)[1..]]);

    let mut stage = Stage::new();
    stage.start(put());
    stage.answer(Reply::Reserved(vec![Reserved::Exists, Reserved::Exists, granted(1, &[1])]));
    stage.trickle_ms(5000);
    assert_eq!(unsaved(&stage), [&keys(3)[2..]]);
}

#[test]
fn an_overloaded_primary_gets_one_put_at_a_time_the_newest_first_and_no_needless_abort() {
    let mut stage = Stage::new();
    (1..=50).for_each(|size| _ = stage.put(&[size]));
    (0..50).for_each(|_| _ = stage.answer(Reply::Overloaded));
    assert!(stage.sent.is_empty());
    stage.wait_ms(1);
    assert_eq!(stage.sent.len(), 1);
    let Request::Reserve(reserve) = stage.answer(Reply::Reserved(vec![Reserved::Exists])) else { panic!() };
    assert_eq!((reserve.objects[0].identity.size, stage.sent.len()), (50, 2));
    stage.wait_ms(5000);
    assert_eq!(stage.sent.iter().filter(|sent| matches!(sent.request, Request::Abort(_))).count(), 2);
}

/// One load after another from node 1, each given up at its deadline.
fn brief_loads(stage: &mut Stage, deadline_ms: u64, pass: fn(&mut Stage, u64)) {
    let get = Call::Get { keys: keys(1), capacities: vec![MIB], prefix: true };
    for _ in 0..3000 / deadline_ms {
        stage.start_within(get.clone(), std::time::Duration::from_millis(deadline_ms));
        for _ in 0..deadline_ms / 50 {
            for sent in Vec::from_iter(stage.sent.extract_if(.., |sent| matches!(sent.request, Request::Lookup(_)))) {
                stage.reply(&sent, Reply::Found(vec![hit(1, MIB, &[1])]));
            }
            pass(stage, 50);
        }
        stage.wait_ms(700);
    }
}

#[test]
fn calls_with_short_deadlines_find_a_dead_node_or_a_wrong_mtu_between_them() {
    for deadline_ms in [100, 150, 500] {
        for pass in [Stage::wait_ms, Stage::idle_ms] {
            let mut stage = Stage::new();
            brief_loads(&mut stage, deadline_ms, pass);
            assert!(stage.disconnected.contains(&node(1)) && unreachable_lists(&stage).contains(&1), "{deadline_ms}");
        }
    }
}

#[test]
fn a_node_that_is_slow_or_answers_between_ticks_is_never_taken_for_dead() {
    let mut stage = Stage::new();
    brief_loads(&mut stage, 100, Stage::trickle_ms);
    stage.machine.heard(&node(1), Sign::Pong);
    for _ in 0..100 {
        load(&mut stage, &[1]);
        stage.wait_ms(60);
        stage.finish_all();
    }
    assert!(stage.disconnected.is_empty());
}

#[test]
fn dead_disks_that_the_primary_knows_of_keep_no_live_node_waiting_for_its_ping() {
    let mut stage = Stage::new();
    for number in 0..300 {
        load(&mut stage, &[number]);
        stage.machine.disconnected(stage.now, &node(number), false);
        stage.machine.cancel_all(stage.now);
        stage.collect();
    }
    stage.sent.clear();
    stage.wait_ms(10);
    stage.answer(Reply::Away((0..300).filter(|&number| number != 99).map(|it| (it.into(), node(it))).collect()));
    stage.pinged.clear();
    stage.wait_ms(1000);
    assert_eq!((&stage.pinged[..], unreachable_lists(&stage).last()), (&[node(99)][..], Some(&1)));
}

#[test]
fn a_client_that_is_asked_to_try_a_disk_says_so_once_its_node_has_answered() {
    let mut stage = Stage::new();
    let asked = kvkeep_protocol::control::FromMaster::TryToReach(1.into(), node(1));
    stage.machine.received(stage.now, kvkeep_protocol::ConnectionId(1), asked);
    stage.machine.heard(&node(2), Sign::Pong);
    stage.collect();
    assert!(stage.sent.is_empty());
    (0..2).for_each(|_| stage.machine.heard(&node(1), Sign::Pong));
    stage.collect();
    assert_eq!(Vec::from_iter(stage.sent.iter().map(|sent| &sent.request)), [&Request::Reached(1.into(), node(1))]);
}

#[test]
fn slow_nodes_that_have_every_turn_hold_up_no_load_from_another() {
    for slow in 1..=3 {
        let mut stage = Stage::new();
        (0..30).for_each(|number| _ = load(&mut stage, &[number % slow]));
        let healthy = [(); 5].map(|()| load(&mut stage, &[9]));
        assert_eq!(Vec::from_iter(stage.running[16..].iter().map(|job| job.call)), healthy[..4]);
        (0..5).for_each(|_| _ = stage.end(16, Ok(())));
        assert!(healthy.iter().all(|call| stage.answers(*call)[0].is_hit()));
        assert_eq!(stage.running.len(), 16);
    }
}

#[test]
fn what_striped_loads_leave_at_a_slow_node_holds_up_no_block_on_another() {
    let mut stage = Stage::new();
    for _ in 0..40 {
        let call = stage.get(&[MIB; 2], false);
        stage.answer(Reply::Found(vec![hit(1, MIB, &[1]), hit(2, MIB, &[9])]));
        let job = stage.end(stage.running.len() - 1, Ok(()));
        assert_eq!((job.call, job.node), (call, Some(node(9))));
    }
}

#[test]
fn a_slow_node_that_has_every_turn_holds_up_no_save_to_another() {
    let mut stage = Stage::new();
    for to in [1; 20].into_iter().chain([9]) {
        stage.put(&[MIB]);
        stage.answer(Reply::Reserved(vec![granted(1, &[to])]));
    }
    assert_eq!(Vec::from_iter(stage.running[15..].iter().flat_map(|job| job.node.clone())), [node(1), node(9)]);
}

#[test]
fn a_client_whose_credential_a_node_refuses_says_so_with_each_report() {
    let mut stage = Stage::new();
    load(&mut stage, &[1]);
    stage.machine.shut_out_by(&node(1));
    stage.machine.disconnected(stage.now, &node(1), false);
    stage.wait_ms(1500);
    let reports = stage.sent.iter().map(|sent| &sent.request).filter(|it| !matches!(it, Request::Lookup(_)));
    let report = Request::Unreachable(vec![(1.into(), node(1))]);
    assert_eq!(Vec::from_iter(reports), [&Request::ShutOut, &report, &Request::ShutOut, &report]);
}

/// B1800.
#[test]
fn a_load_from_two_nodes_passes_no_older_one_that_waits_for_the_slower() {
    let mut stage = Stage::new();
    let older = (0..17).map(|_| load(&mut stage, &[1])).last().unwrap();
    let striped = stage.get(&[MIB; 2], false);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1]), hit(2, MIB, &[9])]));
    assert_eq!(Vec::from_iter(stage.running[16..].iter().map(|job| job.call)), [older, striped, striped]);
}

/// B1855.
#[test]
fn a_silent_node_whose_machine_takes_a_new_connection_gets_as_long_again_but_only_once() {
    for answers in [true, false] {
        let mut stage = Stage::new();
        let call = load(&mut stage, &[1]);
        stage.wait_ms(905);
        stage.machine.accepted_by(&node(1));
        stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
        stage.wait_ms(850);
        if answers {
            stage.finish_all();
            assert_eq!(stage.statuses(call), [Hit]);
            continue;
        }
        stage.wait_ms(60);
        assert_eq!(stage.answers(call), [Cause::Unreachable.into()]);
        stage.machine.accepted_by(&node(1));
        let call = load(&mut stage, &[1]);
        stage.wait_ms(210);
        assert_eq!(stage.statuses(call), [Unavailable]);
    }
}

fn striped_load(stage: &mut Stage, nodes: std::ops::Range<u128>) -> CallId {
    let found = Vec::from_iter(nodes.map(|number| hit(number, MIB, &[number])));
    let call = stage.get(&vec![MIB; found.len()], false);
    stage.answer(Reply::Found(found));
    call
}

/// B1808.
#[test]
fn calls_that_each_need_several_slow_nodes_hold_up_no_load_from_another() {
    for slow in 2..=6 {
        let mut stage = Stage::new();
        (0..100).for_each(|_| _ = striped_load(&mut stage, 0..slow));
        let healthy = [(); 5].map(|()| striped_load(&mut stage, 8..10));
        (0..10).for_each(|_| _ = stage.end(16 * slow as usize, Ok(())));
        assert!(healthy.iter().all(|call| stage.statuses(*call) == [Hit; 2]));
        assert_eq!(stage.running.len(), 16 * slow as usize);
    }
}

#[test]
fn spare_turns_are_few_and_cost_an_older_call_no_turn() {
    let mut stage = Stage::new();
    (0..16).for_each(|_| _ = striped_load(&mut stage, 0..2));
    let older = striped_load(&mut stage, 0..2);
    (10..50).for_each(|number| _ = load(&mut stage, &[number]));
    assert_eq!(stage.running.len(), 32 + 4);
    (0..2).for_each(|_| _ = stage.end(0, Ok(())));
    assert_eq!((stage.running.len(), stage.running[35].call), (32 + 4, older));
}

/// B1932.
#[test]
fn slow_nodes_on_the_spare_turns_hold_up_a_load_from_a_healthy_node_only_briefly() {
    for slow in [4, 12] {
        let mut stage = Stage::new();
        (0..24).for_each(|_| _ = striped_load(&mut stage, 0..2));
        (10..10 + slow).for_each(|number| _ = load(&mut stage, &[number]));
        stage.trickle_ms(1000);
        for _ in 0..20 {
            let healthy = load(&mut stage, &[8]);
            let position = stage.running.iter().position(|job| job.call == healthy).expect("it has a turn");
            stage.end(position, Ok(()));
            assert_eq!(stage.statuses(healthy), [Hit]);
        }
    }
}

#[test]
fn when_every_node_has_been_slow_no_spare_turn_is_given_again() {
    let mut stage = Stage::new();
    striped_load(&mut stage, 10..50);
    stage.trickle_ms(400);
    stage.finish_all();
    stage.sent.clear();
    (0..16).for_each(|_| _ = striped_load(&mut stage, 0..2));
    (10..50).for_each(|number| _ = load(&mut stage, &[number]));
    stage.trickle_ms(1000);
    assert_eq!(stage.running.len(), 32 + 4);
}

/// B1858.
#[test]
fn a_copy_whose_session_broke_is_tried_again_though_the_other_is_silent_or_overloaded() {
    for failure in [Failure::Silent, OVERLOADED] {
        let mut stage = Stage::new();
        let call = load(&mut stage, &[1, 2]);
        let first = stage.end(0, Err(Failure::Broken)).node;
        stage.end(0, Err(failure));
        assert!(stage.result(call).is_none());
        stage.sent.clear();
        stage.wait_ms(2);
        stage.answer(Reply::Found(vec![hit(1, MIB, &[1, 2])]));
        assert_eq!((stage.end(0, Ok(())).node, stage.statuses(call)), (first, vec![Hit]));
    }
}

/// B1858.
#[test]
fn a_read_from_a_silent_node_finds_a_copy_whose_disk_has_opened_meanwhile() {
    for is_held in [false, true] {
        let mut stage = Stage::new();
        let Found::Hit(stored) = hit(1, MIB, &[1]) else { unreachable!() };
        let mut call = if is_held { stage.start(Call::Locate { key: keys(1)[0] }) } else { stage.get(&[MIB], false) };
        stage.answer(Reply::Found(vec![Found::Hit(Stored { has_hidden_copies: true, ..stored })]));
        if let Some(Ok(Outcome::Located(location))) = stage.result(call).cloned() {
            call = stage.start(Call::Read { location, capacity: MIB, ends_a_get: true });
        }
        stage.end(0, Err(Failure::Silent));
        stage.wait_ms(1);
        stage.answer(Reply::Found(vec![hit(1, MIB, &[1, 2])]));
        assert_eq!((stage.end(0, Ok(())).node, stage.statuses(call)), (Some(node(2)), vec![Hit]));
    }
}

/// B2100.
#[test]
fn a_node_that_ignores_a_second_session_is_reported_though_no_call_wants_it_again() {
    for answers in [true, false] {
        let mut stage = Stage::new();
        load(&mut stage, &[1]);
        stage.wait_ms(905);
        stage.machine.cancel_all(stage.now);
        if answers {
            stage.machine.heard(&node(1), Sign::Pong);
        }
        stage.wait_ms(300);
        assert_eq!(unreachable_lists(&stage), vec![1; usize::from(!answers)]);
    }
}

#[test]
fn a_node_that_does_not_answer_is_tried_ever_more_rarely_and_reported_all_the_while() {
    let mut stage = Stage::new();
    load(&mut stage, &[1]);
    stage.machine.disconnected(stage.now, &node(1), false);
    stage.machine.cancel_all(stage.now);
    stage.wait_ms(60_000);
    (stage.pinged, stage.sent) = Default::default();
    stage.wait_ms(70_000);
    assert_eq!((stage.pinged.len(), unreachable_lists(&stage).len()), (10, 70));
}
