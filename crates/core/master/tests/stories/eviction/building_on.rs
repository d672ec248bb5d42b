//! Conversations come back to a full cache after eviction has begun on them. Each can be loaded once its save has ended.

use super::*;

const TURN: usize = 6;

pub(super) fn full_nodes(rng: &mut SmallRng) -> Stage {
    let mut stage = Stage::with_nodes(0);
    (0..4u128).for_each(|disk| stage.add_disk(disk.into(), 128 * 4096, 1000));
    for _ in 0..50 {
        save_from(&mut stage, &Vec::from_iter((0..12).map(|_| rng.random())), 0, rng);
    }
    stage
}

/// Saves the blocks from `first` on, which commit in any order. Gives how many existed.
pub(super) fn save_from(stage: &mut Stage, keys: &[u128], first: usize, rng: &mut SmallRng) -> usize {
    let (blocks, mut waiting) = (Saving::of(stage, keys).blocks, Vec::from_iter(first..keys.len()));
    let (mut writing, mut existed) = (Vec::new(), 0);
    for _ in 0..1000 {
        let objects = Vec::from_iter(waiting.iter().map(|&depth| blocks[depth].objects[0].clone()));
        if !objects.is_empty() {
            let request = Request::Reserve(Reserve::new(objects, 1000));
            let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, request) else { panic!() };
            for (depth, answer) in std::mem::take(&mut waiting).into_iter().zip(answers) {
                match answer {
                    Reserved::Granted(grants) => writing.push((depth, grants)),
                    Reserved::Later => waiting.push(depth),
                    Reserved::Exists => existed += 1,
                    other => panic!("{other:?}"),
                }
            }
        } else if writing.is_empty() {
            return existed;
        }
        for _ in 0..rng.random_range(0..=writing.len()) {
            let (depth, grants) = writing.swap_remove(rng.random_range(0..writing.len()));
            assert_eq!(stage.commit(CLIENT, &blocks[depth], &grants), Some(Committed::Saved));
        }
        stage.pass_ms(10);
    }
    panic!("the save still waits");
}

pub(super) fn load(stage: &mut Stage, keys: &[u128]) -> usize {
    let keys = Vec::from_iter(keys.iter().map(|&key| KeyDigest::from(key)));
    let lookup = Lookup { prefix: true, asked: keys.len() as u32, ..Lookup::of(keys) };
    let Some(Reply::Found(found)) = stage.try_ask(CLIENT, Request::Lookup(lookup)) else { panic!() };
    found.iter().take_while(|it| matches!(it, Found::Hit(_))).count()
}

fn remove(stage: &mut Stage, key: u128) {
    let name = Name { tenant: tenant(), key: key.into() };
    let object = stage.master.catalog().holder(name).map(|record| record.object);
    stage.try_ask(CLIENT, Request::Remove { key: name.key, object });
    assert_eq!(leading(stage, &[key]), 0);
}

#[test]
fn a_save_evicts_neither_its_stored_head_nor_the_blocks_behind_the_gap_that_it_fills() {
    for (seed, loads) in (0..4).flat_map(|seed| [(seed, "all"), (seed, "none"), (seed, "the last")]) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut stage, mut talks, mut behind_gaps) = (full_nodes(rng), vec![Vec::new(); 40], 0);
        for save in 0..1000 {
            let keys = &mut talks[rng.random_range(0..40)];
            keys.truncate(if keys.len() < 6 * TURN { keys.len() } else { 0 });
            keys.extend((0..TURN).map(|_| rng.random::<u128>()));
            // Eviction leaves no gap, but a removal does.
            if let Some(removed) = leading(&stage, keys).checked_sub(2).filter(|_| rng.random_ratio(1, 10)) {
                remove(&mut stage, keys[rng.random_range(0..=removed)]);
            }
            let cached = if loads == "all" { load(&mut stage, keys) } else { leading(&stage, keys) };
            if loads == "the last" && cached > 0 {
                assert_eq!(load(&mut stage, &keys[cached - 1..cached]), 1);
            }
            behind_gaps += save_from(&mut stage, keys, cached, rng);
            assert_eq!(leading(&stage, keys), keys.len(), "seed {seed}, save {save} from {cached}, loads: {loads}");
        }
        assert!(behind_gaps > 0, "no save met a gap");
    }
}

#[test]
fn prompts_whose_hidden_blocks_are_saved_again_keep_the_rest_and_their_other_branches() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let mut stage = full_nodes(rng);
    let mut talks = Vec::from_iter((0..4).map(|_| Vec::from_iter((0..20).map(|_| rng.random::<u128>()))));
    for at in 0..4 {
        talks.push(talks[at][..10].iter().copied().chain((0..10).map(|_| rng.random())).collect());
    }
    for keys in &talks {
        save_from(&mut stage, keys, 0, rng);
        assert_eq!(load(&mut stage, keys), 20);
    }
    stage.node(0).beating = false;
    stage.master.closed(stage.nodes[&0.into()].link);
    stage.pass_ms(2000);
    for keys in &talks[..4] {
        let cached = load(&mut stage, keys);
        save_from(&mut stage, keys, cached, rng);
    }
    (0..20).for_each(|_| _ = stage.put(rng.random()));
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    assert_eq!(Vec::from_iter(talks.iter().map(|keys| load(&mut stage, keys))), [20; 8]);
}

#[test]
fn a_block_whose_eviction_is_in_the_log_is_saved_again_and_not_said_to_exist() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let (mut stage, keys) = (Stage::with_nodes(1), Vec::from_iter((0..8).map(|_| rng.random())));
    save_from(&mut stage, &keys, 0, rng);
    // One request, whose first object has all of the others evicted.
    let mut request = stage.wanted(1, BLOCKS * SMALL + 3000);
    request.objects.extend(Saving::of(&mut stage, &keys).blocks.into_iter().flat_map(|block| block.objects));
    let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, Request::Reserve(request)) else { panic!() };
    assert_eq!(leading(&stage, &keys), 0);
    assert!(!answers.contains(&Reserved::Exists), "{answers:?}");
}

/// B1982.
#[test]
fn a_slow_save_keeps_its_head_after_a_quicker_one_on_that_head_has_ended() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let (mut stage, keys) = (full_nodes(rng), Vec::from_iter((0..13).map(|_| rng.random())));
    save_from(&mut stage, &keys[..12], 0, rng);
    let slow = Reserve { hold_ms: 60_000, ..Saving::of(&mut stage, &keys).blocks.remove(12) };
    assert!((0..10).any(|_| matches!(stage.reserve(CLIENT, &slow), Reserved::Granted(_))));
    save_from(&mut stage, &[&keys[..12], &[rng.random()]].concat(), 12, rng);
    for _ in 0..200 {
        let other = Vec::from_iter((0..12).map(|_| rng.random()));
        save_from(&mut stage, &other, 0, rng);
        load(&mut stage, &other);
    }
    assert_eq!(leading(&stage, &keys), 12);
}

/// B2046.
#[test]
fn prompts_that_two_saves_have_built_on_outlast_no_hot_one_once_both_have_ended() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let (mut stage, hot) = (full_nodes(rng), Vec::from_iter((0..60).map(|_| rng.random())));
    save_from(&mut stage, &hot, 0, rng);
    for round in 0..150 {
        assert_eq!(load(&mut stage, &hot), 60, "round {round}");
        let head = Vec::from_iter((0..12).map(|_| rng.random()));
        save_from(&mut stage, &head, 0, rng);
        let turns = [(); 2].map(|()| {
            let keys = [&head[..], &[rng.random()]].concat();
            Reserve { hold_ms: 60_000, ..Saving::of(&mut stage, &keys).blocks.remove(12) }
        });
        for turn in turns.iter().cycle().take(4) {
            stage.reserve(CLIENT, turn);
        }
        [round % 2, 1 - round % 2].into_iter().for_each(|at| _ = stage.save(CLIENT, &turns[at]));
    }
}

/// B2082.
#[test]
fn prompts_that_a_cancelled_save_built_on_outlast_no_hot_one_once_another_save_on_them_has_ended() {
    for is_cancelled_first in [true, false] {
        let rng = &mut SmallRng::seed_from_u64(0);
        let (mut stage, hot) = (full_nodes(rng), Vec::from_iter((0..60).map(|_| rng.random())));
        save_from(&mut stage, &hot, 0, rng);
        for round in 0..150 {
            assert_eq!(load(&mut stage, &hot), 60, "round {round}");
            let head = Vec::from_iter((0..12).map(|_| rng.random()));
            save_from(&mut stage, &head, 0, rng);
            let [cancelled, other] = [(); 2].map(|()| next_block(&mut stage, &head, rng.random()));
            for turn in [&cancelled, &other].into_iter().take(if is_cancelled_first { 1 } else { 2 }) {
                assert!((0..10).any(|_| matches!(stage.reserve(CLIENT, turn), Reserved::Granted(_))));
            }
            let identity = cancelled.objects[0].identity;
            stage.try_ask(CLIENT, Request::Abort(vec![(identity.key, identity.object)]));
            stage.save(CLIENT, &other);
        }
    }
}

/// B2081.
#[test]
fn prompts_whose_endings_were_stored_before_their_head_outlast_no_hot_one_once_that_is_stored() {
    for (workers, is_packed) in [(2, false), (20, false), (1, true), (4, true)] {
        let rng = &mut SmallRng::seed_from_u64(0);
        let (mut stage, hot) = (full_nodes(rng), Vec::from_iter((0..60).map(|_| rng.random())));
        save_from(&mut stage, &hot, 0, rng);
        for round in 0..500 {
            assert_eq!(load(&mut stage, &hot), 60, "{workers} workers, round {round}");
            let head = Vec::from_iter((0..4).map(|_| rng.random()));
            for _ in 0..workers {
                let ending = next_block(&mut stage, &head, rng.random());
                stage.save(CLIENT, &ending);
            }
            if is_packed {
                // One run has the head, and its own worker's ending.
                let keys = head.iter().copied().chain([rng.random()]).map(KeyDigest::from).collect();
                let run =
                    kvkeep_protocol::Blocks { object: rng.random::<u128>().into(), block_size: 1000, first: 0, keys };
                let link = Some(Link { parent: None, depth: 0, is_last: true });
                stage.save(CLIENT, &Reserve::new(vec![Wanted::new(&run, run.shape().footprint(), link)], 1000));
            } else {
                save_from(&mut stage, &head, 0, rng);
            }
        }
    }
}

/// The request of a save with a long timeout.
pub(super) fn next_block(stage: &mut Stage, head: &[u128], key: u128) -> Reserve {
    Reserve { hold_ms: 60_000, ..Saving::of(stage, &[head, &[key]].concat()).blocks.remove(head.len()) }
}

/// B1981.
#[test]
fn prompts_of_two_copies_are_evicted_from_their_tails_after_a_drain_or_a_reboot() {
    for drains in [true, false] {
        let rng = &mut SmallRng::seed_from_u64(0);
        let mut stage = Stage::with_nodes(0);
        (0..4u128).for_each(|disk| stage.add_disk(disk.into(), 256 * 4096, 1000));
        let prompts = Vec::from_iter((0..40).map(|_| Vec::from_iter((0..6).map(|_| rng.random::<u128>()))));
        for keys in &prompts {
            for block in Saving::of(&mut stage, keys).blocks {
                stage.save(CLIENT, &Reserve { copies: 2, ..block });
            }
        }
        if drains {
            stage.admin(AdminRequest::Drain { namespace: 0.into(), on: true });
        } else {
            stage.node(0).beating = false;
            stage.pass_ms(20_000);
            stage.node(0).beating = true;
            stage.restart_node(0.into());
        }
        stage.pass_ms(5000);
        assert!(stage.master.status().totals.copied > 50);
        for blocks in [400, 320, 240, 160] {
            stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(blocks * 4096) });
            stage.pass_ms(2000);
            let stored = |keys: &[u128]| keys.iter().map(|&key| leading(&stage, &[key])).sum::<usize>();
            assert!(prompts.iter().all(|keys| stored(keys) == leading(&stage, keys)), "drains: {drains}");
            assert!((blocks * 4 / 5..=blocks).contains(&stage.master.catalog().records()));
        }
    }
}
