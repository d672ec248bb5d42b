//! An eviction takes all that follows its victim, a chain in use goes last, and no save is stored behind an evicted block.

use kvkeep_protocol::probe::{self, Guard};

use super::{building_on::*, *};
use crate::prompts::LENT;

/// A node that has been away for this long has departed.
const DEPARTS_MS: u64 = 3_700_000;

fn chain(length: usize, rng: &mut SmallRng) -> Vec<u128> {
    (0..length).map(|_| rng.random()).collect()
}

fn stored(stage: &Stage, keys: &[u128]) -> usize {
    keys.iter().map(|&key| leading(stage, &[key])).sum()
}

fn behind_gaps(stage: &Stage, prompts: &[Vec<u128>]) -> usize {
    prompts.iter().map(|keys| stored(stage, keys) - leading(stage, keys)).sum()
}

/// The scene gives how much went wrong. That must be nothing, and something once the guard is broken.
#[track_caller]
fn needs(guard: Guard, scene: impl Fn() -> usize) {
    assert_eq!(scene(), 0);
    probe::set_broken(&[guard]);
    assert!(scene() > 0, "the scene does not need {guard:?}");
    probe::set_broken(&[]);
}

fn save_prompts(stage: &mut Stage, count: usize, length: usize, copies: u8, rng: &mut SmallRng) -> Vec<Vec<u128>> {
    let prompts = Vec::from_iter((0..count).map(|_| chain(length, rng)));
    for block in Vec::from_iter(prompts.iter().flat_map(|keys| Saving::of(stage, keys).blocks)) {
        stage.save(CLIENT, &Reserve { copies, ..block });
    }
    prompts
}

fn set_quota(stage: &mut Stage, blocks: u64) {
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: Some(blocks * 4096) });
    stage.pass_ms(1500);
}

/// Evicts all of the tenant's objects that are not pinned.
fn evict_all(stage: &mut Stage) {
    set_quota(stage, 0);
    stage.admin(AdminRequest::SetQuota { tenant: tenant(), bytes: None });
    assert_eq!(stage.master.status().objects, 0);
}

#[test]
fn full_disks_leave_no_block_behind_a_gap() {
    for copies in [1, 2] {
        needs(Guard::WholeSubtrees, || {
            let (mut stage, rng) = (Stage::with_nodes(8), &mut SmallRng::seed_from_u64(0));
            let prompts = save_prompts(&mut stage, 60, 20, copies, rng);
            assert!(stage.master.catalog().records() > 400);
            behind_gaps(&stage, &prompts)
        });
    }
}

#[test]
fn a_large_put_leaves_no_block_behind_a_gap_and_spares_the_prompt_that_was_just_loaded() {
    needs(Guard::WholeSubtrees, || {
        let (mut stage, rng) = (Stage::with_nodes(0), &mut SmallRng::seed_from_u64(0));
        (0..4u128).for_each(|disk| stage.add_disk(disk.into(), 1000 * 4096, 1 << 16));
        let prompts = save_prompts(&mut stage, 210, 20, 1, rng);
        stage.pass_ms(3000);
        let loaded = prompts.iter().find(|keys| leading(&stage, keys) == 20).unwrap();
        load(&mut stage, loaded);
        let (before, large) = (stage.master.status().objects, stage.wanted(1, 300 * SMALL));
        stage.save(CLIENT, &large);
        assert!(stage.master.status().objects < before - 250);
        assert_eq!(leading(&stage, loaded), 20);
        behind_gaps(&stage, &prompts)
    });
}

#[test]
fn the_records_of_a_departed_disk_take_their_followers_along() {
    needs(Guard::WholeSubtrees, || {
        let (mut stage, rng) = (Stage::with_nodes(4), &mut SmallRng::seed_from_u64(0));
        let prompts = save_prompts(&mut stage, 8, 20, 1, rng);
        stage.node(0).beating = false;
        stage.pass_ms(DEPARTS_MS);
        let hidden = stage.namespace(0).objects;
        set_quota(&mut stage, 150);
        assert!(stage.namespace(0).objects < hidden && stage.master.status().objects > 120);
        behind_gaps(&stage, &prompts)
    });
}

#[test]
fn a_pinned_block_outlasts_those_before_it() {
    let (mut stage, rng) = (Stage::with_nodes(4), &mut SmallRng::seed_from_u64(0));
    let keys = save_prompts(&mut stage, 1, 8, 1, rng).remove(0);
    let pin = Reserve { pin: true, ..stage.wanted(keys[5], SMALL) };
    assert!((0..2).any(|_| stage.reserve(CLIENT, &pin) == Reserved::Exists));
    stage.flood(3000);
    assert_eq!((stored(&stage, &keys[..5]), stored(&stage, &keys[5..6])), (0, 1));
}

#[test]
fn a_follower_whose_pin_is_on_its_way_to_the_log_stays() {
    needs(Guard::PolicyHearsPinsFirst, || {
        let (mut stage, rng) = (Stage::new(0, |it| it.least_policy_turn = 0), &mut SmallRng::seed_from_u64(0));
        stage.add_disk(0.into(), 1 << 30, 1 << 16);
        stage.lend();
        let prompts = Vec::from_iter((0..BLOCKS - 8).map(|_| chain(2, rng)));
        for keys in &prompts {
            let [head, tail] = Saving::of(&mut stage, keys).blocks.try_into().unwrap();
            stage.save(CLIENT, &Reserve { own_disk: Some(LENT.into()), ..head });
            stage.save(CLIENT, &Reserve { avoid: vec![LENT.into()], ..tail });
        }
        // The heads' disk fills, and its eviction waits for the policy.
        stage.slow_policy = Some(Vec::new());
        for key in 0..8 {
            let own = Reserve { own_disk: Some(LENT.into()), ..stage.wanted(key, SMALL) };
            stage.save(CLIENT, &own);
        }
        stage.end_policy_turn();
        stage.hold_log = true;
        let objects = prompts.iter().flat_map(|keys| stage.wanted(keys[1], SMALL).objects).collect();
        stage.post(CLIENT, Request::Reserve(Reserve { pin: true, ..Reserve::new(objects, 1000) }));
        stage.settle();
        stage.end_policy_turn();
        stage.hold_log = false;
        stage.pass_ms(100);
        assert!(prompts.iter().any(|keys| stored(&stage, &keys[..1]) == 0));
        prompts.iter().filter(|keys| stored(&stage, &keys[1..]) == 0).count()
    });
}

/// B2021. Each prompt is loaded only once, and the others are read again and again.
#[test]
fn a_prompt_that_was_just_loaded_outlasts_older_ones_that_promise_more() {
    needs(Guard::RecentGoLast, || {
        let (mut stage, rng) = (Stage::with_nodes(8), &mut SmallRng::seed_from_u64(0));
        let (favourites, mut lost) = (save_prompts(&mut stage, 40, 10, 1, rng), 0);
        for _ in 0..60 {
            for keys in &favourites {
                let cached = load(&mut stage, keys);
                save_from(&mut stage, keys, cached, rng);
            }
            stage.pass_ms(2500);
            let keys = save_prompts(&mut stage, 1, 20, 1, rng).remove(0);
            load(&mut stage, &keys);
            stage.pass_ms(1000);
            save_prompts(&mut stage, 12, 10, 1, rng);
            lost += 20 - leading(&stage, &keys);
        }
        lost
    });
}

/// B470 and B2021.
#[test]
fn a_save_that_goes_on_from_an_evicted_block_is_declined_and_so_are_its_later_steps() {
    for restarts in [false, true] {
        needs(Guard::NoSaveBehindGap, || {
            let (mut stage, rng) = (Stage::with_nodes(2), &mut SmallRng::seed_from_u64(0));
            let keys = chain(12, rng);
            save_from(&mut stage, &keys[..4], 0, rng);
            evict_all(&mut stage);
            if restarts {
                stage.restart();
            }
            let steps = Saving::of(&mut stage, &keys).blocks.split_off(4);
            let answers = steps.iter().flat_map(|step| (stage.pass_ms(3000), stage.offer(step)).1);
            let behind_the_gap = answers.filter(|answer| *answer != Reserved::Declined).count();
            save_from(&mut stage, &keys, 0, rng);
            assert_eq!(leading(&stage, &keys), 12);
            behind_the_gap
        });
    }
}

#[test]
fn a_save_whose_chain_is_evicted_while_it_writes_is_not_stored_and_is_told_not_to_ask_again() {
    let (mut stage, rng) = (Stage::with_nodes(2), &mut SmallRng::seed_from_u64(0));
    let head = save_prompts(&mut stage, 1, 4, 1, rng).remove(0);
    let next = next_block(&mut stage, &head, rng.random());
    let Reserved::Granted(grants) = stage.reserve(CLIENT, &next) else { panic!() };
    evict_all(&mut stage);
    assert_eq!(stage.commit(CLIENT, &next, &grants), Some(Committed::Gone));
    assert_eq!(stage.reserve(CLIENT, &next), Reserved::Declined);
    assert_eq!(stage.reserve(CLIENT, &Reserve { names_gaps: true, ..next }), Reserved::ParentEvicted);
}

#[test]
fn a_block_whose_commit_is_in_the_log_goes_after_the_chain_that_is_evicted_meanwhile() {
    needs(Guard::WholeSubtrees, || {
        let (mut stage, rng) = (Stage::with_nodes(2), &mut SmallRng::seed_from_u64(0));
        let mut keys = save_prompts(&mut stage, 1, 4, 1, rng).remove(0);
        keys.push(rng.random());
        let next = next_block(&mut stage, &keys[..4], keys[4]);
        let Reserved::Granted(grants) = stage.reserve(CLIENT, &next) else { panic!() };
        let (id, quota) = (stage.fresh(), AdminRequest::SetQuota { tenant: tenant(), bytes: Some(2 * 4096) });
        stage.hold_log = true;
        stage.send(OPERATOR, kvkeep_protocol::control::ToMaster::Admin(kvkeep_protocol::RequestId(id), quota));
        stage.store_held_after(|stage| assert_eq!(stage.commit(CLIENT, &next, &grants), None));
        stage.pass_ms(1500);
        stage.hold_log = false;
        stage.pass_ms(100);
        assert!(stage.master.catalog().evicted() >= 2);
        behind_gaps(&stage, &[keys])
    });
}

/// B2420.
#[test]
fn a_save_that_counts_on_a_removed_block_is_declined_and_evicts_nothing() {
    let (mut stage, rng) = (Stage::with_nodes(2), &mut SmallRng::seed_from_u64(0));
    let keys = save_prompts(&mut stage, 1, 8, 1, rng).remove(0);
    for &key in &keys[1..3] {
        let Found::Hit(Stored { object, .. }) = stage.find(key) else { panic!() };
        stage.try_ask(CLIENT, Request::Remove { key: key.into(), object: Some(object) });
    }
    stage.pass_ms(100);
    let late = Reserve { counts_on_parent: true, ..next_block(&mut stage, &keys[..2], keys[2]) };
    assert_eq!(stage.reserve(CLIENT, &late), Reserved::Declined);
    for _ in 0..4 {
        save_prompts(&mut stage, 1, 8, 1, rng);
        stage.pass_ms(500);
    }
    assert_eq!((stored(&stage, &keys), stage.master.catalog().evicted()), (6, 0));
}

/// As an engine with a sliding window saves them.
#[test]
fn blocks_are_saved_after_one_that_was_never_stored_or_was_evicted_long_ago() {
    let (mut stage, rng) = (Stage::with_nodes(2), &mut SmallRng::seed_from_u64(0));
    let keys = chain(16, rng);
    save_from(&mut stage, &keys[..8], 4, rng);
    assert_eq!(stored(&stage, &keys), 4);
    evict_all(&mut stage);
    save_from(&mut stage, &keys, 12, rng);
    stage.pass_ms(60_000);
    save_from(&mut stage, &keys[..10], 8, rng);
    assert_eq!(stored(&stage, &keys), 6);
}

#[test]
fn a_tree_too_large_for_one_batch_goes_leaves_first() {
    let (mut stage, rng) = (Stage::with_nodes(0), &mut SmallRng::seed_from_u64(0));
    stage.add_node(0.into());
    let head = save_prompts(&mut stage, 1, 1, 1, rng).remove(0);
    stage.add_disk(1.into(), 20_000 * 4096, 1 << 16);
    let leaves = chain(17_000, rng);
    for &key in &leaves {
        let leaf = Reserve { avoid: vec![0.into()], ..next_block(&mut stage, &head, key) };
        stage.save(CLIENT, &leaf);
    }
    stage.node(0).beating = false;
    stage.pass_ms(DEPARTS_MS);
    set_quota(&mut stage, 16_000);
    assert_eq!(stored(&stage, &head), 1);
    assert!((1..1000).contains(&stored(&stage, &leaves)), "{}", stored(&stage, &leaves));
}
