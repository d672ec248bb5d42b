//! Nodes that can't keep up.

use kvkeep_protocol::objects::{Reply, Request};

use crate::stage::*;

const SIZE: u64 = 100;

/// Two reads that stay overdue, after which node 1 gets no more.
fn clogged() -> Stage {
    let mut stage = Stage::new();
    for object in 0..2 {
        load(&mut stage, object);
    }
    stage.wait_ms(60);
    stage
}

fn load(stage: &mut Stage, object: u128) -> kvkeep_client_core::CallId {
    stage.sent.clear();
    let call = stage.get(&[SIZE], true);
    stage.answer(Reply::Found(vec![hit(object, SIZE, &[1])]));
    call
}

#[test]
fn a_load_that_has_waited_too_long_gives_way_to_a_new_one() {
    let mut stage = clogged();
    let stale = load(&mut stage, 2);
    stage.wait_ms(80);
    let fresh = load(&mut stage, 3);
    assert_eq!(stage.running.len(), 2);
    stage.end(0, Ok(()));
    assert_eq!(stage.running[1..].iter().map(|job| job.call).collect::<Vec<_>>(), [fresh, stale]);
}

#[test]
fn the_primary_hears_once_of_each_read_that_crawls() {
    let mut stage = clogged();
    let reports = |stage: &Stage| stage.sent.iter().filter(|sent| matches!(sent.request, Request::Slow(_))).count();
    assert_eq!(reports(&stage), 0);
    stage.wait_ms(300);
    assert_eq!(reports(&stage), 2);
}

#[test]
fn saves_keep_few_streams_to_a_node_that_is_behind_with_loads() {
    let mut stage = clogged();
    stage.sent.clear();
    let save = stage.put(&[SIZE; 10]);
    stage.answer(Reply::Reserved(vec![granted(1, &[1]); 10]));
    assert_eq!(stage.running.iter().filter(|job| job.call == save).count(), 2);
}

fn save(stage: &mut Stage, blocks: usize) -> kvkeep_client_core::CallId {
    stage.sent.clear();
    let call = stage.put(&vec![SIZE; blocks]);
    stage.answer(Reply::Reserved((0..blocks as u128).map(|block| granted(1, &[2 + block % 4])).collect()));
    call
}

#[test]
fn saves_make_room_while_loads_crawl_and_take_it_back_afterwards() {
    let mut stage = Stage::new();
    load(&mut stage, 0);
    stage.trickle_ms(500);
    stage.finish_all();
    save(&mut stage, 100);
    assert_eq!(stage.running.len(), 1);
    stage.trickle_ms(600);
    (0..15).for_each(|_| _ = stage.end(0, Ok(())));
    assert_eq!(stage.running.len(), 16);
}

#[test]
fn one_frozen_node_takes_no_streams_from_saves_to_others() {
    let mut stage = clogged();
    stage.wait_ms(500);
    let call = save(&mut stage, 100);
    assert_eq!(stage.running.iter().filter(|job| job.call == call).count(), 16);
}

#[test]
fn writes_that_crawl_become_fewer_and_a_new_save_passes_a_stale_one() {
    let mut stage = Stage::new();
    save(&mut stage, 20);
    stage.trickle_ms(1700);
    let fresh = save(&mut stage, 1);
    (0..16).for_each(|_| _ = stage.end(0, Ok(())));
    assert_eq!(stage.running.iter().map(|job| job.call).collect::<Vec<_>>(), [fresh]);
}

#[test]
fn a_read_that_lost_a_packet_takes_no_streams_from_saves() {
    const BLOCK: u64 = 512 << 10;
    let mut stage = Stage::new();
    stage.get(&[BLOCK; 2], true);
    stage.answer(Reply::Found(vec![hit(1, BLOCK, &[1]), hit(2, BLOCK, &[2])]));
    stage.trickle_ms(15);
    stage.end(0, Ok(()));
    stage.trickle_ms(90);
    stage.finish_all();
    save(&mut stage, 100);
    assert_eq!(stage.running.len(), 16);
}
