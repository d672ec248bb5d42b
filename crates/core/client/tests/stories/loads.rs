//! A load fills each buffer from one object, however its copies fail, move or stall.

use kvkeep_client_core::{Status::*, chunks::Download, *};
use kvkeep_protocol::{
    Identity, Time,
    data::{ChunkHeader, Refusal, TransferId},
    limits::{MAX_BATCH, MAX_PREFIX_BATCH},
    objects::{Found, Reply, Request, Stored},
    outcomes::REPORT_PERIOD,
};

use crate::stage::*;

#[test]
fn a_buffer_is_never_given_a_second_value_of_its_key() {
    let mut stage = Stage::new();
    let call = stage.get(&[MIB], false);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
    stage.end(0, Err(Failure::Refused(Refusal::Absent)));
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![hit(2, MIB, &[2])]));
    assert_eq!(stage.statuses(call), [Unavailable], "the key may never have been empty");
}

#[test]
fn a_held_location_of_a_replaced_object_is_a_miss() {
    assert_eq!(read_a_replaced_object(false), [Miss]);
}

#[test]
fn a_get_in_two_halves_does_not_miss_a_replaced_key() {
    assert_eq!(read_a_replaced_object(true), [Unavailable]);
}

fn read_a_replaced_object(ends_a_get: bool) -> Vec<Status> {
    let mut stage = Stage::new();
    let call = stage.start(Call::Locate { key: keys(1)[0] });
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
    let Some(Ok(Outcome::Located(location))) = stage.result(call).cloned() else { panic!() };
    let call = stage.start(Call::Read { location, capacity: MIB, ends_a_get });
    if ends_a_get {
        stage.end(0, Err(Failure::Refused(Refusal::Absent)));
        stage.wait_ms(1);
    }
    stage.answer(Reply::Found(vec![hit(2, MIB, &[2])]));
    stage.statuses(call)
}

/// B1975.
#[test]
fn each_read_of_a_held_location_counts_as_one_use() {
    let mut stage = Stage::new();
    let call = stage.start(Call::Locate { key: keys(1)[0] });
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
    let Some(Ok(Outcome::Located(location))) = stage.result(call).cloned() else { panic!() };
    for _ in 0..2 {
        let call = stage.start(Call::Read { location: location.clone(), capacity: MIB, ends_a_get: false });
        let first = stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
        assert!(matches!(first, Request::Lookup(lookup) if !lookup.probe && lookup.asked == 0));
        stage.end(0, Err(Failure::Refused(Refusal::Absent)));
        stage.wait_ms(1);
        let again = stage.answer(Reply::Found(vec![hit(1, MIB, &[2])]));
        assert!(matches!(again, Request::Lookup(lookup) if lookup.probe));
        stage.finish_all();
        assert_eq!(stage.statuses(call), [Hit]);
    }
}

#[test]
fn a_read_follows_its_object_to_a_new_copy() {
    let mut stage = Stage::new();
    let call = stage.get(&[100], false);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1])]));
    stage.end(0, Err(Failure::Refused(Refusal::Absent)));
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![hit(1, 100, &[2])]));
    assert_eq!(stage.end(0, Ok(())).node.unwrap(), node(2));
    assert_eq!(stage.answers(call), [Answer::hit(100)]);
}

#[test]
fn a_small_buffer_in_a_later_batch_fails_the_call_before_any_read() {
    let mut stage = Stage::new();
    let call = stage.get(&[10; MAX_BATCH + 1], false);
    stage.answer(Reply::Found(vec![hit(1, 10, &[1]); MAX_BATCH]));
    assert!(stage.running.is_empty());
    stage.answer(Reply::Found(vec![hit(1, 11, &[1])]));
    assert_eq!(stage.result(call), Some(&Err(CallError::BufferSize { index: MAX_BATCH, buffer: 10, object: 11 })));
}

#[test]
fn a_long_prefix_takes_few_lookups_and_none_past_its_gap() {
    let mut stage = Stage::new();
    let call = stage.get(&[10; 3 * MAX_PREFIX_BATCH], true);
    stage.answer(Reply::Found(vec![hit(1, 10, &[1]); MAX_PREFIX_BATCH]));
    let Request::Lookup(second) = stage.answer(Reply::Found(vec![hit(1, 10, &[1]), Found::Miss])) else { panic!() };
    assert_eq!(second.keys, keys(2 * MAX_PREFIX_BATCH)[MAX_PREFIX_BATCH..]);
    stage.finish_all();
    assert_eq!(stage.statuses(call).iter().filter(|status| **status == Hit).count(), MAX_PREFIX_BATCH + 1);
    assert!(stage.sent.is_empty());
}

#[test]
fn a_size_that_is_learned_late_fails_the_call_only_if_no_buffer_has_been_touched() {
    let mut stage = Stage::new();
    let call = stage.get(&[10, 10], false);
    stage.answer(Reply::Found(vec![hit(1, 10, &[1]), Found::Later]));
    stage.end(0, Ok(()));
    stage.wait_ms(20);
    stage.answer(Reply::Found(vec![hit(2, 11, &[1])]));
    assert_eq!(stage.answers(call), [Answer::hit(10), Cause::DoesNotFit.into()]);

    let call = stage.get(&[10, 10], false);
    stage.answer(Reply::Found(vec![Found::Miss, Found::Later]));
    stage.wait_ms(20);
    stage.answer(Reply::Found(vec![hit(2, 11, &[1])]));
    assert_eq!(stage.result(call), Some(&Err(CallError::BufferSize { index: 1, buffer: 10, object: 11 })));
}

#[test]
fn a_failed_or_slow_copy_gives_way_to_another() {
    let mut stage = Stage::new();
    let call = stage.get(&[100], false);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1, 2, 3])]));
    let broken = stage.end(0, Err(Failure::Broken)).node.unwrap();
    let slow = stage.running[0].node.clone().unwrap();
    stage.wait_ms(100);
    assert_eq!(stage.running.len(), 1);
    let last = stage.end(0, Ok(())).node.unwrap();
    assert!(broken != slow && slow != last && last != broken);
    assert_eq!(stage.statuses(call), [Hit]);
}

#[test]
fn a_read_ends_though_every_copy_is_slower_than_expected() {
    for (size, takes_ms) in [(100, 120), (100, 1000), (MIB, 1000)] {
        let mut stage = Stage::new();
        let call = stage.get(&[size], false);
        stage.answer(Reply::Found(vec![hit(1, size, &[1, 2])]));
        let mut reads = 0;
        while let Some(read) = stage.running.first().map(|job| job.begin.id) {
            reads += 1;
            let is_left_to_run = |_| {
                stage.trickle_ms(1);
                stage.running.first().is_some_and(|job| job.begin.id == read)
            };
            if (0..takes_ms).all(is_left_to_run) {
                stage.end(0, Ok(()));
            }
        }
        assert_eq!(stage.statuses(call), [Hit], "after {reads} reads");
        assert!(reads <= 6, "{reads}");
    }
}

#[test]
fn a_corrupt_copy_is_a_miss_only_if_no_other_is_hidden() {
    for (has_hidden_copies, expected) in [(false, Miss), (true, Unavailable)] {
        let (mut stage, Found::Hit(stored)) = (Stage::new(), hit(1, 100, &[1])) else { unreachable!() };
        let (call, found) = (stage.get(&[100], false), vec![Found::Hit(Stored { has_hidden_copies, ..stored })]);
        stage.answer(Reply::Found(found.clone()));
        stage.end(0, Err(Failure::Refused(Refusal::Corrupt)));
        stage.wait_ms(1);
        stage.answer(Reply::Found(found));
        assert_eq!(stage.statuses(call), [expected]);
    }
}

#[test]
fn a_copy_that_is_gone_is_no_miss_while_no_master_can_say_where_the_object_is() {
    for refusal in [Refusal::Absent, Refusal::Corrupt] {
        let mut stage = Stage::new();
        let call = stage.get(&[100], false);
        stage.answer(Reply::Found(vec![hit(1, 100, &[1])]));
        stage.end(0, Err(Failure::Refused(refusal)));
        stage.wait_ms(10_000);
        assert_eq!(stage.statuses(call), [Unavailable]);
    }
}

#[test]
fn readers_spread_over_copies() {
    let mut stage = Stage::new();
    let first_choice = |_| {
        stage.get(&[100], false);
        stage.answer(Reply::Found(vec![hit(1, 100, &[1, 2])]));
        stage.end(0, Ok(())).node.unwrap()
    };
    let on_first = (0..200).map(first_choice).filter(|address| *address == node(1)).count();
    assert!((70..130).contains(&on_first), "{on_first}");
}

#[test]
fn a_prefix_ends_once_its_node_is_silent_to_it_and_to_the_masters() {
    let mut stage = Stage::new();
    let call = stage.get(&[100; 3], true);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1]), hit(2, 100, &[2]), hit(3, 100, &[3])]));
    stage.end(0, Ok(()));
    stage.end(1, Ok(()));
    stage.wait_ms(905);
    stage.answer(Reply::Found(vec![Found::Hidden]));
    assert_eq!(stage.statuses(call), [Hit, Unavailable, Unavailable]);
}

#[test]
fn the_head_of_a_prefix_loads_while_its_tail_is_quarantined() {
    let mut stage = Stage::new();
    let call = stage.get(&[100; 3], true);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1]), Found::Later]));
    stage.finish_all();
    while stage.result(call).is_none() {
        if !stage.sent.is_empty() {
            let Request::Lookup(lookup) = stage.answer(Reply::Found(vec![Found::Later])) else { panic!() };
            assert_eq!(lookup.keys, keys(3)[1..]);
        }
        stage.wait_ms(1);
    }
    assert!(stage.now.0.as_millis() < 100);
    assert_eq!(stage.answers(call), [Answer::hit(100), Cause::NotReady.into(), Cause::NotReady.into()]);
    assert!(!Cause::NotReady.to_string().contains("deadline"), "the call's deadline is still far off");
}

#[test]
fn a_node_that_keeps_refusing_connections_ends_the_read_early() {
    let mut stage = Stage::new();
    let call = stage.get(&[100], false);
    while stage.result(call).is_none() {
        stage.answer(Reply::Found(vec![hit(1, 100, &[1])]));
        if !stage.running.is_empty() {
            stage.end(0, Err(Failure::Broken));
        }
        stage.wait_ms(10);
    }
    assert!(stage.now.0.as_millis() < 100);
    assert_eq!(stage.answers(call), [Cause::Unreachable.into()]);
}

#[test]
fn cancelling_stops_every_job_and_keeps_what_arrived() {
    let mut stage = Stage::new();
    let call = stage.get(&[100; 2], false);
    stage.answer(Reply::Found(vec![hit(1, 100, &[1]); 2]));
    stage.end(0, Ok(()));
    stage.machine.cancel(stage.now, call);
    stage.collect();
    assert_eq!(stage.answers(call), [Answer::hit(100), Cause::Cancelled.into()]);
    stage.wait_ms(50);
    assert_eq!(stage.machine.wake_at(), Some(Time(REPORT_PERIOD)));
    stage.wait_ms(1950);
    assert_eq!(stage.machine.wake_at(), None);
}

#[test]
fn only_the_objects_own_chunks_are_delivered_and_each_only_once() {
    let wanted = Identity { key: 1.into(), object: 2.into(), size: 4 };
    let header = |of: Identity, index| ChunkHeader {
        transfer: TransferId(1),
        index: 0,
        length: 4,
        checksum: of.checksum(index, b"body"),
    };
    for (other, index) in
        [(Identity { object: 3.into(), ..wanted }, 0), (Identity { key: 3.into(), ..wanted }, 0), (wanted, 1)]
    {
        let outcome = Download::new(wanted.into()).deliver(&header(other, index), b"body", |_| panic!("delivered"));
        assert_eq!(outcome, Err(Failure::Refused(Refusal::Corrupt)));
    }
    let download = Download::new(wanted.into());
    assert_eq!(download.deliver(&header(wanted, 0), b"body", |_| Ok(())), Ok(true));
    for index in [0, 1, u32::MAX] {
        let outcome =
            download.deliver(&ChunkHeader { index, ..header(wanted, index) }, b"body", |_| panic!("delivered"));
        assert_eq!(outcome, Err(Failure::Refused(Refusal::Malformed)));
    }
}

#[test]
fn no_block_of_a_run_passes_for_another_and_only_leading_ones_count_as_whole() {
    let keys = (0..6).map(|key: u128| key.into()).collect();
    let run = kvkeep_protocol::Blocks { object: 2.into(), block_size: 4, first: 0, keys };
    let header = |block, index| ChunkHeader { index, ..ChunkHeader::new(TransferId(1), &run, block, b"body") };
    for (block, index, refusal) in [(0, 0, Refusal::Corrupt), (4, 2, Refusal::Corrupt), (4, 3, Refusal::Malformed)] {
        let outcome = Download::new(run.slice(1..4)).deliver(&header(block, index), b"body", |_| panic!("delivered"));
        assert_eq!(outcome, Err(Failure::Refused(refusal)));
    }
    let download = Download::new(run.slice(1..4));
    let deliver = |index| (download.deliver(&header(index + 1, index), b"body", |_| Ok(())), download.whole_blocks());
    assert_eq!([2, 0, 1].map(deliver), [(Ok(false), 0), (Ok(false), 1), (Ok(true), 3)]);
}

#[test]
fn a_long_call_keeps_a_batch_of_reads_under_way() {
    let mut stage = Stage::new();
    let call = stage.get(&[10; 2 * MAX_BATCH], false);
    (0..2).for_each(|_| _ = stage.answer(Reply::Found(vec![hit(1, 10, &[1]); MAX_BATCH])));
    assert_eq!(stage.running.len(), MAX_BATCH);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit; 2 * MAX_BATCH]);
}

#[test]
fn the_clients_own_disk_is_read_first_and_with_no_session() {
    let mut stage = Stage::new();
    stage.machine.set_own_disk(Some(2.into()));
    stage.get(&[MIB], false);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[1, 2, 3])]));
    assert_eq!((stage.running[0].node.clone(), stage.running[0].begin.request.namespace()), (None, Some(2.into())));
}

/// A node lets go of an object only when it hears from the primary, which no answer waits for.
#[test]
fn a_held_location_is_read_only_while_its_key_holds_that_object() {
    for is_prefix in [false, true] {
        for (now_holds, is_hit) in [(Found::Miss, false), (hit(2, MIB, &[1]), false), (hit(1, MIB, &[1]), true)] {
            let mut stage = Stage::new();
            let call = stage.start(Call::Locate { key: keys(1)[0] });
            stage.answer(Reply::Found(vec![hit(1, MIB, &[1])]));
            let Some(Ok(Outcome::Located(location))) = stage.result(call).cloned() else { panic!() };
            let call = stage.start(match is_prefix {
                true => Call::ReadPrefix { locations: vec![location], capacities: vec![MIB], stream: None },
                false => Call::Read { location, capacity: MIB, ends_a_get: false },
            });
            assert!(stage.running.is_empty());
            stage.answer(Reply::Found(vec![now_holds]));
            stage.finish_all();
            assert_eq!(stage.answers(call)[0].is_hit(), is_hit);
        }
    }
}

/// B1407.
#[test]
fn a_restored_lender_waits_for_what_its_former_id_holds_until_it_has_opened() {
    let mut stage = Stage::new();
    stage.machine.set_own_disk(Some(2.into()));
    stage.machine.set_former_disk(Some(1.into()));
    let call = stage.get(&[MIB; 2], false);
    stage.answer(Reply::Found(vec![Found::Unmounted(1.into()); 2]));
    assert!(stage.result(call).is_none());
    stage.machine.set_former_disk(None);
    stage.wait_ms(50);
    stage.answer(Reply::Found(vec![hit(1, MIB, &[2]), Found::Unmounted(1.into())]));
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit, Unavailable]);
}

#[test]
fn a_copy_that_is_marked_slow_is_read_only_when_the_other_fails_or_the_mark_has_ended() {
    let mut stage = Stage::new();
    let begin = |stage: &mut Stage, slow_copies| {
        let Found::Hit(stored) = hit(1, 100, &[1, 2]) else { unreachable!() };
        stage.sent.clear();
        stage.get(&[100], false);
        stage.answer(Reply::Found(vec![Found::Hit(Stored { slow_copies, ..stored })]));
    };
    let reads_of_first = |stage: &mut Stage, slow_copies| {
        (0..20).filter(|_| (begin(stage, slow_copies), stage.end(0, Ok(()))).1.node == Some(node(1))).count()
    };
    assert_eq!(reads_of_first(&mut stage, 0b01), 0);

    begin(&mut stage, 0b01);
    stage.trickle_ms(300);
    assert_eq!(stage.end(0, Err(Failure::Broken)).node, Some(node(2)), "a late read does not move to it");
    assert_eq!(stage.end(0, Ok(())).node, Some(node(1)));

    stage.wait_ms(3000);
    assert!(reads_of_first(&mut stage, 0) > 0);
}
