//! Small blocks of a prefix are saved as runs, and a range of a run is read as one transfer.

use kvkeep_client_core::*;
use kvkeep_protocol::{limits::MAX_BATCH, objects::*};

use crate::stage::*;

const BLOCK: u64 = 100_000;

fn save(stage: &mut Stage, sizes: &[u64]) -> CallId {
    let (keys, sizes) = (keys(sizes.len()), sizes.to_vec());
    stage.start(Call::Put { keys, skipped: 0, beside: None, sizes, prefix: true, options: <_>::default(), keep: None })
}

/// Each run's depth and length.
fn runs(request: &Request) -> Vec<(u16, usize)> {
    let Request::Reserve(reserve) = request else { panic!("{request:?}") };
    reserve.objects.iter().map(|run| (run.link.map_or(0, |link| link.depth), run.keys().len())).collect()
}

fn range(object: u128, first: u16, count: u16, nodes: &[u128]) -> Found {
    let Found::Hit(stored) = hit(object, BLOCK, nodes) else { unreachable!() };
    Found::Hit(Stored { first, count, ..stored })
}

/// Each transfer's first buffer, first block and length.
fn moving(stage: &Stage) -> Vec<(usize, u16, usize)> {
    let blocks = stage.running.iter().map(|job| (job.buffer, job.begin.request.blocks()));
    blocks.map(|(buffer, blocks)| (buffer, blocks.first, blocks.count())).collect()
}

#[test]
fn a_run_ends_where_the_size_changes_or_it_is_full_and_plain_puts_stay_apart() {
    let mut stage = Stage::new();
    save(&mut stage, &[&[BLOCK; 3][..], &[MIB; 2], &[MIB / 2; 9], &[1; 257]].concat());
    assert_eq!(runs(&stage.next().request), [(0, 3), (3, 1), (4, 1), (5, 8), (13, 1), (14, 256), (270, 1)]);
    stage.put(&[BLOCK; 2]);
    assert_eq!(runs(&stage.next().request), [(0, 1); 2]);
    save(&mut stage, &[BLOCK; 3000]);
    let request = stage.next().request;
    assert!((800..=MAX_BATCH).contains(&request.batch_len()));
    assert_eq!([runs(&request)[0].1, runs(&request).pop().unwrap().1], [4, 16].map(|mib| (mib * MIB / BLOCK) as usize));
}

#[test]
fn skipped_keys_count_toward_the_depth() {
    let mut stage = Stage::new();
    let call = |named, pin| {
        let options = PutOptions { pin, ..<_>::default() };
        Call::Put {
            keys: keys(named),
            skipped: 7000,
            beside: None,
            sizes: vec![BLOCK; 2],
            prefix: true,
            options,
            keep: None,
        }
    };
    stage.start(call(3, false));
    assert_eq!(runs(&stage.next().request), [(7001, 2)]);
    for mistake in [call(2, false), call(3, true)] {
        assert_eq!(stage.machine.start(stage.now, mistake, <_>::default()), Err(CallError::Skipped));
    }
}

#[test]
fn a_save_is_cut_around_what_others_hold_and_asks_again_at_once() {
    use BlockState::{Busy, Exists, Free};
    let mut stage = Stage::new();
    let call = save(&mut stage, &[MIB / 8; 40]);
    let first = [&[Exists; 20][..], &[Free; 2], &[Busy; 3], &[Free; 7]].concat();
    stage.answer(Reply::Reserved([first, vec![Free; 8]].map(|blocks| Reserved::Recut { blocks, most: 10 }).into()));
    let second = stage.answer(Reply::Reserved(vec![granted(1, &[1, 2]); 3]));
    assert_eq!(runs(&second), [(20, 2), (25, 10), (35, 5)]);

    stage.end(2, Err(Failure::Broken));
    assert!(matches!(stage.next().request, Request::Abort(runs) if runs.len() == 1));
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved]));
    stage.wait_ms(1);
    assert_eq!(runs(&stage.answer(Reply::Reserved(vec![granted(1, &[2, 3])]))), [(25, 10)]);
    stage.finish_all();
    stage.answer(Reply::Committed(vec![Committed::Saved; 2]));
    let expected = [&[Status::Exists; 20][..], &[Status::Saved; 2], &[Status::Busy; 3], &[Status::Saved; 15]];
    assert_eq!(stage.statuses(call), expected.concat());
}

#[test]
fn a_read_that_breaks_goes_on_from_another_copy_and_keeps_its_head_at_the_deadline() {
    let mut stage = Stage::new();
    let call = stage.get(&[BLOCK; 12], true);
    stage.answer(Reply::Found(vec![range(7, 5, 10, &[1, 2]), range(8, 0, 2, &[3])]));
    assert_eq!(moving(&stage), [(0, 5, 10), (10, 0, 2)]);
    stage.end(1, Ok(()));
    stage.machine.progressed(stage.now, [(stage.running[0].begin.id, 4)]);
    stage.end(0, Err(Failure::Broken));
    assert_eq!(moving(&stage), [(4, 9, 6)]);
    for whole in [1, 3, 3] {
        stage.machine.progressed(stage.now, [(stage.running[0].begin.id, whole)]);
    }
    stage.trickle_ms(5000);
    assert_eq!(stage.statuses(call), [&[Status::Hit; 7][..], &[Status::Unavailable; 5]].concat());
}

#[test]
fn the_blocks_of_a_range_may_have_parted_when_it_is_looked_up_again() {
    use Status::{Hit, Miss, Unavailable};
    let mut stage = Stage::new();
    let call = stage.get(&[BLOCK; 6], false);
    stage.answer(Reply::Found(vec![range(7, 0, 6, &[1])]));
    stage.end(0, Err(Failure::Broken));
    stage.wait_ms(1);
    stage.answer(Reply::Found(vec![range(7, 0, 2, &[2]), Found::Miss, range(9, 0, 1, &[2]), range(7, 4, 2, &[2])]));
    assert_eq!(moving(&stage), [(0, 0, 2), (4, 4, 2)]);
    stage.finish_all();
    assert_eq!(stage.statuses(call), [Hit, Hit, Miss, Unavailable, Hit, Hit]);
}

#[test]
fn a_wrong_buffer_inside_a_range_is_named_before_anything_is_read() {
    let mut stage = Stage::new();
    let call = stage.get(&[BLOCK, BLOCK, 5, BLOCK], true);
    stage.answer(Reply::Found(vec![range(7, 0, 4, &[1])]));
    assert_eq!(stage.result(call), Some(&Err(CallError::BufferSize { index: 2, buffer: 5, object: BLOCK })));
    assert_eq!(moving(&stage), []);
}

/// B1406.
#[test]
fn a_limit_on_one_run_does_not_cut_its_neighbours() {
    use BlockState::{Exists, Free};
    let mut stage = Stage::new();
    save(&mut stage, &[1000; 514]);
    let answers = [([&[Exists; 2][..], &[Free; 254]].concat(), 256), (vec![Free; 256], 256), (vec![Free; 2], 1)];
    stage.answer(Reply::Reserved(answers.map(|(blocks, most)| Reserved::Recut { blocks, most }).into()));
    assert_eq!(runs(&stage.next().request), [(2, 256), (258, 254), (512, 1), (513, 1)]);
}
