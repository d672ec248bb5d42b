//! Runs of several blocks. A chain's keys are consecutive numbers.

use std::ops::Range;

use kvkeep_protocol::{
    admin::*,
    control::ToMaster,
    mount::*,
    objects::{BlockState::*, *},
    *,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::stage::*;

const BLOCK_SIZE: u64 = 1000;

fn with_room(nodes: u128) -> Stage {
    let mut stage = Stage::with_nodes(0);
    (0..nodes).for_each(|node| stage.add_disk(node.into(), 1 << 20, 1000));
    stage
}

fn run_of(stage: &mut Stage, keys: &[u128], parent: Option<u128>) -> Wanted {
    let (object, keys) = (u128::from(stage.fresh()).into(), keys.iter().map(|&key| key.into()).collect());
    let blocks = Blocks { object, block_size: BLOCK_SIZE, first: 0, keys };
    let link =
        Link { parent: parent.map(Into::into), depth: parent.map_or(0, |it| it % 100 + 1) as u16, is_last: true };
    Wanted::new(&blocks, blocks.shape().footprint(), Some(link))
}

/// Each hundred keys are a chain.
fn runs(stage: &mut Stage, runs: impl IntoIterator<Item = Range<u128>>) -> Reserve {
    let run = |keys: Range<u128>| {
        run_of(stage, &Vec::from_iter(keys.clone()), (!keys.start.is_multiple_of(100)).then(|| keys.start - 1))
    };
    Reserve::new(runs.into_iter().map(run).collect(), 1000)
}

fn run(stage: &mut Stage, keys: Range<u128>) -> Reserve {
    runs(stage, [keys])
}

#[track_caller]
fn save(stage: &mut Stage, keys: Range<u128>) -> ObjectId {
    let reserve = run(stage, keys);
    stage.save(CLIENT, &reserve);
    reserve.objects[0].identity.object
}

fn answers(stage: &mut Stage, reserve: Reserve) -> Vec<Vec<BlockState>> {
    let Some(Reply::Reserved(answers)) = stage.try_ask(CLIENT, Request::Reserve(reserve)) else { panic!() };
    let states = |answer| if let Reserved::Recut { blocks, .. } = answer { blocks } else { panic!("{answer:?}") };
    answers.into_iter().map(states).collect()
}

/// The object, first block and count of each hit.
fn load(stage: &mut Stage, keys: impl IntoIterator<Item = u128>) -> Vec<(ObjectId, u16, u16)> {
    let keys = Vec::from_iter(keys.into_iter().map(KeyDigest::from));
    let lookup = Lookup { prefix: true, asked: keys.len() as u32, ..Lookup::of(keys) };
    let Some(Reply::Found(found)) = stage.try_ask(CLIENT, Request::Lookup(lookup)) else { panic!() };
    found
        .iter()
        .map_while(|it| if let Found::Hit(it) = it { Some((it.object, it.first, it.count)) } else { None })
        .collect()
}

#[track_caller]
fn remove(stage: &mut Stage, key: u128, object: ObjectId) {
    let remove = Request::Remove { key: key.into(), object: Some(object) };
    assert_eq!(stage.try_ask(CLIENT, remove), Some(Reply::Removed(Removed::Done)));
}

fn is_pinned(stage: &Stage, key: u128) -> bool {
    stage.master.catalog().holder(kvkeep_catalog::Name { tenant: tenant(), key: key.into() }).unwrap().is_pinned()
}

#[test]
fn a_prompt_that_leaves_a_run_midway_reads_its_first_blocks_and_goes_on_in_another() {
    let mut stage = with_room(3);
    let trunk = save(&mut stage, 0..10);
    let branch = Reserve::new(vec![run_of(&mut stage, &[104, 105, 106], Some(3))], 1000);
    stage.save(CLIENT, &branch);
    let (branch, lone) = (branch.objects[0].identity.object, save(&mut stage, 107..108));
    assert_eq!(load(&mut stage, (0..4).chain(104..110)), [(trunk, 0, 4), (branch, 0, 3), (lone, 0, 1)]);
    let status = stage.master.status();
    assert_eq!((status.objects, status.totals.saved, status.totals.hits, status.totals.misses), (14, 14, 8, 2));
    stage.restart();
    assert_eq!(load(&mut stage, [7, 8, 9, 2]), [(trunk, 7, 3), (trunk, 2, 1)]);
}

#[test]
fn one_answer_tells_how_to_cut_runs_around_the_blocks_that_exist_or_are_busy() {
    let mut stage = with_room(1);
    save(&mut stage, 2..4);
    let under_way = run(&mut stage, 5..8);
    assert!(matches!(stage.reserve(CLIENT, &under_way), Reserved::Granted(_)));
    let overlapping = runs(&mut stage, [0..3, 3..6, 6..9, 9..11]);
    let expected = [&[Free, Free, Exists][..], &[Exists, Free, Busy], &[Busy, Busy, Free], &[Free, Free]];
    assert_eq!(answers(&mut stage, overlapping), expected);
    let repeating = Reserve::new(vec![run_of(&mut stage, &[20, 21, 20], None)], 1000);
    assert_eq!(answers(&mut stage, repeating), [[Free, Free, Busy]]);
    // A request that is sent again is not busy with itself, and its end frees every block.
    assert!(matches!(stage.reserve(CLIENT, &under_way), Reserved::Granted(_)));
    stage.pass_ms(2000);
    save(&mut stage, 6..9);
}

#[test]
fn a_removed_block_ends_alone_and_the_last_frees_the_run() {
    let mut stage = with_room(1);
    let first = save(&mut stage, 0..3);
    remove(&mut stage, 0, first);
    assert_eq!((stage.find(0), stage.namespace(0).objects), (Found::Miss, 2));
    let again = save(&mut stage, 0..1);
    assert_eq!(load(&mut stage, 0..3), [(again, 0, 1), (first, 1, 2)]);
    [1, 2].into_iter().for_each(|key| remove(&mut stage, key, first));
    assert_eq!((stage.hits(0..3), stage.namespace(0).used), (1, footprint(BLOCK_SIZE)));
}

#[test]
fn a_run_is_withheld_until_the_end_of_each_of_its_blocks_last_values_is_witnessed() {
    let mut stage = with_room(1);
    let first = save(&mut stage, 2..6);
    stage.node(0).witnesses = false;
    assert_eq!(stage.try_ask(CLIENT, Request::Remove { key: 2.into(), object: Some(first) }), None);
    let next = run(&mut stage, 0..3);
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &next) else { panic!() };
    assert_eq!(stage.commit(CLIENT, &next, &grants), None);
    assert_eq!((stage.find(2), stage.hits(3..6)), (Found::Later, 3));
    stage.node(0).witnesses = true;
    stage.pass_ms(200);
    assert_eq!(stage.hits(0..6), 6);
}

#[test]
fn a_put_replaces_only_its_own_blocks_of_hidden_runs() {
    let mut stage = with_room(3);
    let [head, tail] = [0..4, 4..8].map(|keys| {
        let reserve = Reserve { avoid: vec![1.into(), 2.into()], ..run(&mut stage, keys) };
        stage.save(CLIENT, &reserve);
        reserve.objects[0].identity.object
    });
    stage.node(0).beating = false;
    stage.pass_ms(11_000);
    let middle = save(&mut stage, 2..6);
    stage.node(0).beating = true;
    stage.restart_node(0.into());
    assert_eq!(load(&mut stage, 0..8), [(head, 0, 2), (middle, 0, 4), (tail, 2, 2)]);
}

#[test]
fn a_run_whose_first_block_lives_elsewhere_now_still_loses_and_regains_a_copy() {
    let mut stage = with_room(3);
    let reserve = Reserve { copies: 2, ..run(&mut stage, 0..4) };
    let (lost, object) = (stage.save(CLIENT, &reserve).remove(0), reserve.objects[0].identity.object);
    remove(&mut stage, 0, object);
    let again = save(&mut stage, 0..1);
    let FakeNode { link, ref mount, .. } = stage.nodes[&lost.namespace];
    let (mount, copy) = (mount.replaces.unwrap(), CopyId { generation: lost.generation, object });
    let message = NodeMessage::Lost { mount, tenant: tenant(), key: 0.into(), copy, is_corrupt: true };
    stage.send(link, ToMaster::Node(lost.namespace, message));
    stage.pass_ms(3000);
    let (Found::Hit(stored), status) = (stage.find(1), stage.master.status()) else { panic!() };
    assert_eq!((stored.copies.len(), status.totals.lost, status.totals.copied), (2, 1, 1));
    assert_eq!(status.namespaces.iter().map(|disk| disk.objects).sum::<u64>(), 7);
    assert_eq!(load(&mut stage, 0..4), [(again, 0, 1), (object, 1, 3)]);
}

#[test]
fn a_run_is_cut_to_suit_a_small_quota() {
    let mut stage = with_room(1);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(20_000) });
    let long = run(&mut stage, 0..24);
    assert_eq!(stage.reserve(CLIENT, &long), Reserved::Recut { blocks: vec![Free; 24], most: 5 });
    save(&mut stage, 0..5);
}

#[test]
fn a_pin_covers_the_runs_of_its_chain_through_eviction_and_a_block_that_is_saved_again() {
    let mut stage = with_room(1);
    let trunk = save(&mut stage, 0..10);
    save(&mut stage, 10..20);
    let branch = Reserve::new(vec![run_of(&mut stage, &[104, 105, 106], Some(3))], 1000);
    stage.save(CLIENT, &Reserve { pin: true, leading: (0..4).map(KeyDigest::from).collect(), ..branch });
    assert_eq!([0, 9, 10, 106].map(|key| is_pinned(&stage, key)), [true, true, false, true]);

    (0..10).for_each(|key| remove(&mut stage, key, trunk));
    save(&mut stage, 0..6);
    (2..400).for_each(|chain| _ = save(&mut stage, 100 * chain..100 * chain + 10));
    assert!(stage.master.status().totals.evicted > 3000);
    assert_eq!(stage.hits(0..4) + stage.hits(104..107), 7);
    stage.wall_skew_s = 100_000;
    stage.nodes_wall_skew_s = 100_000;
    stage.now += std::time::Duration::from_secs(100_000);
    stage.pass_ms(1000);
    assert_eq!(stage.master.catalog().pinned().records, 0);
}

#[test]
fn the_record_limit_counts_the_tables_of_runs_and_pins_leave_room_under_it() {
    let mut stage = Stage::new(0, |config| config.max_records = 600);
    stage.add_disk(0.into(), 1 << 30, 100_000);
    for chain in 0..400 {
        let reserve = Reserve { pin: chain < 200, ..run(&mut stage, 100 * chain..100 * chain + 24) };
        stage.save(CLIENT, &reserve);
    }
    // Each run counts as six records.
    assert_eq!((stage.master.status().objects, stage.master.catalog().pinned().records), (100 * 24, 75));
}

#[test]
fn last_blocks_are_cut_off_only_while_the_next_turns_replace_them() {
    let mut stage = with_room(4);
    let mut heads = (0..).step_by(100);
    // Two turns. Says whether the first was to be cut again.
    let mut converse = |replaces: bool| {
        let head = heads.next().unwrap();
        let [is_cut, _] = [head..head + 4, head + 4 - u128::from(replaces)..head + 8].map(|depths| {
            let mut keys = Vec::from_iter(depths.clone());
            *keys.last_mut().unwrap() += if replaces { 50 } else { 0 };
            let (parent, last) = ((depths.start > head).then(|| depths.start - 1), keys.len() - 1);
            let whole = Reserve::new(vec![run_of(&mut stage, &keys, parent)], 1000);
            match stage.reserve(CLIENT, &whole) {
                Reserved::Granted(grants) => return stage.commit(CLIENT, &whole, &grants) != Some(Committed::Saved),
                answer => assert_eq!(answer, Reserved::Recut { blocks: vec![Free; keys.len()], most: last as u16 }),
            }
            for (keys, parent) in [(&keys[..last], parent), (&keys[last..], Some(keys[last - 1]))] {
                let mut part = run_of(&mut stage, keys, parent);
                part.link.as_mut().unwrap().is_last = keys.len() == 1;
                stage.save(CLIENT, &Reserve::new(vec![part], 1000));
            }
            true
        });
        is_cut
    };
    assert!((0..50).all(|_| !converse(false)));
    for replaces in [true, false] {
        let cuts = Vec::from_iter((0..50).map(|_| converse(replaces)));
        assert!(cuts[0] != replaces && cuts[40..].iter().all(|&is_cut| is_cut == replaces), "{cuts:?}");
    }
}

#[test]
fn a_large_put_among_small_blocks_takes_the_ends_of_chains() {
    const LENGTH: usize = 200;
    const LARGE: usize = 350;
    let (mut stage, mut rng) = (Stage::with_nodes(0), SmallRng::seed_from_u64(1));
    stage.add_disk(0.into(), 4200 * 4096, 1 << 16);
    let chains = [(); 20].map(|()| [(); LENGTH].map(|()| rng.random::<u128>()));
    for keys in &chains {
        for (depth, &key) in keys.iter().enumerate() {
            let (mut block, parent) = (stage.wanted(key, SMALL), keys[..depth].last().map(|&key| key.into()));
            block.objects[0].link = Some(Link { parent, depth: depth as u16, is_last: depth + 1 == LENGTH });
            stage.save(CLIENT, &block);
        }
    }
    let large = stage.wanted(0, LARGE as u64 * SMALL);
    stage.save(CLIENT, &large);
    let lost: usize = chains.into_iter().map(|keys| LENGTH - load(&mut stage, keys).len()).sum();
    assert!((1..=LARGE).contains(&lost), "{lost} blocks can't be reached");
}
